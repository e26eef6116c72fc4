# Calls on a beat

## The problem

[On one machine](hundreds-of-nodes.md) a call between nodes is cheap. On separate virtual machines it cost a storage node about 1 ms of
processor, whatever it carried. With 240 storage nodes on 60 cores, a 3 TB move crept at 120 MB/s: a piece of 200 chunks touches
most nodes once, to claim, and again to store.

## What was tried

Each is one run on that cluster.

| | Result |
|---|---|
| Wait 0.1 ms for each storage node, as release 0.2.0 did | 120 MB/s, and claims took 650 ms |
| Wait 0.6 ms for each, and 0.9 ms for writes | 552 MB/s, with [the pacer's changes](slow-pairs.md) |
| Let each kind of question leave on a beat of its own | More calls, since a long wait no longer ended with a short one |
| **Beats whose periods are powers of two, with a random phase for each node** | Chosen |

A plain timer empties all of a batch's queues at the same instant, and a guest's read then waits behind hundreds of calls. The phase
spreads them, and the powers of two make patient questions ride with less patient ones.

## Wrong guesses

- I blamed the storage nodes for calls that stayed slow. They were the hosts' calls, and the hosts shared one core with several storage
  nodes. Hosts now have machines of their own.
- I gave the long wait to every bulk caller. An import keeps too little in flight for that, and 6 TB took about seven minutes against
  four. Only transfers have it now. The import was not timed again at that size.

## What it costs

A small copy pays each wait in full. In the sweep on one machine, a 2 GB flock at 1 Gbit/s completed after 8.3 s among 1,000 nodes,
where [release 0.2.0](hundreds-of-nodes/sweep-0.2.0.csv) took 5.4 s. It ran as soon as before. Among 10 nodes it also completed later, 3.1 against 2.4 s,
which the beat cannot explain. The likely cause is that [a short copy now keeps its zstd level](link-level.md). Neither was tested apart.
