# A miss goes round a node that has fallen silent

## The problem

With one link node paused, a guest's read took up to 5.5 s. A call is given up only after its peer has been silent for 2.5 to 3 s, since a call over a slow link may rightly take any time.
One read could wait that out twice. Following a miss through the code showed five places where it waits for one particular node:

| The read waits for | Before | Now |
|---|---|---|
| The link node that its host chose | 2.5 s | Another is asked too, after 260 ms |
| The first link node, for the link's rate | 2.5 s | Done without, after 260 ms |
| The link node that holds the chunk's claim | 2.5 s | The claim is passed over, after 260 ms |
| The source's link node, for its own request or for a bulk piece that has the chunk | 2.5 to 3 s | The next is asked too, after two round trips and 260 ms |
| The storage node that keeps the claim | 500 ms | 300 ms |

## Options

- **A plain timeout on the call.** A miss on a 5 Mbit/s link takes several round trips with nothing wrong, and a repeat would make that worse. Not built.
- **Always ask two.** [Measured with the transports](transport.md#the-choice). It breaks P6.
- **Ping beside the call.** A call that outlasts its round trip by 60 ms sends one ping, shared by all who wait on that node. The node is silent if the ping takes 200 ms more than a round trip,
  and stays so until it is answered, so later reads wait for nothing. Chosen. The first call is not dropped, so a false alarm costs a chunk's bytes and no time.

The first version slept until a deadline from the system's clock. In the simulation, whose timers run on another, it spun for ever. It now sleeps for a duration.

## What this replaced

| Removed | What it had gained | Why it could go |
|---|---|---|
| [Ranking link nodes by their lag](slow-link-nodes.md) | Two nodes of eight that took 453 and 178 ms a miss got a fifth of their share | It could not help a read that was already waiting, and a paused node never reported a lag. A node that is slow but answers pings within 200 ms is no longer avoided |
| [A quarter of the nodes kept for guests](large-misses.md#quiet-link-nodes) | Misses met no bulk in a socket or in their node's queue on the link | Misses have their own transport, and [each pair keeps its own queue short](pacing-by-pairs.md) |
| [Lending those nodes to bulk, and taking them back](spare-link-nodes.md) | 1,200 MB/s instead of 750 to 1,075, at full size | It undid the row above. All nodes now carry bulk |

Those gains were measured on 673 machines, and their removal was not. [Pacing by pairs](pacing-by-pairs.md#on-separate-machines) has the runs on 34.
