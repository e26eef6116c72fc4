# A guest's chunk that bulk has asked for

## The problem

At 1 Gbit/s the slowest hundredth of misses took 9 to 19 round trips, and for two releases the cause was not known. One cluster alone
with a small flock had a p99 of 2.1. The tail came back with 640 MB disks on eight cores, where the source cannot code as fast as the link carries.

Nothing waits at the gate then, so the pacer widens its window to the limit, and over a second of pieces queue to be coded. Their chunks are
claimed. A guest that wants one waits for its piece, since asking again would send it twice.

## What was tried

`flockshift bench --link 1gbit --nodes 4 --hosts 1 --data 640MB`, with both sites on eight cores and the data in memory. Each figure is
one run. Seeds are 31, 32 and 33, in turn with the row above.

| | Running, s | Boot misses' p99, round trips | Later misses' p99 | Complete, s |
|---|--:|--:|--:|--:|
| As it was | 5.2, 3.4 | 11.5, 2.8 | 19, 3.7 | 17.8, 14.3 |
| Bulk coded and decoded at nice 10 (`overtaking/nice.patch`) | 5.5, 4.5 | 9.0, 16 | 14, 22 | 17.6, 17.8 |
| At nice 19 | 5.5, 4.1 | 23, 9.4 | 16, 13 | 19.0, 18.6 |
| As it was, again | 4.5, 4.8, 4.4 | 14, 7.0, 11 | 9.1, 7.3, 2.9 | 16.5, 15.8, 16.0 |
| **The chunk overtakes its piece** | 3.4, 3.9, 3.4 | 4.5, 4.2, 2.7 | 3.5, 3.7, 3.9 | 15.6, 17.2, 15.6 |

- I first guessed that bulk took the processors that misses needed. A lower priority alone did nothing for the tail, which showed that the
  guests were waiting for bulk itself.
- **A narrower window** was not built. The pacer cannot tell a queue at the coder from the delay of a large site's
  [gathered calls](calls-on-a-beat.md), which it must cover. On paper, halving its limit still leaves seven round trips.
- **Asking again at once** would be as quick as overtaking, and would break the promise that a chunk crosses once.

## Chosen

The link node that holds the claim asks the source for that one chunk, by its piece's turn and its position. If the piece's coding has
not begun, the source sends the chunk alone and puts a block of zeros in its place. Otherwise it refuses, which is the usual answer where the link is the limit.
Link bytes rose by 0.1 to 0.4% of the minimum in the runs above.

The piece's format is unchanged, since the destination knows which positions it asked for. A source of release 0.2.0 refuses the call.
The first version took that refusal for a failed peer, which an independent review found.

## A low priority after all

With the tail gone, boots of a real size were still slow: in `bench/moves.sh large` the median miss took over two round trips, and each VM has about 60 in a
chain. So I tried the lower priority again, on twelve cores. Seeds are 31, 32 and 33. The last two rows took turns later, when the machine was busier.

| | Running, s | Median miss, round trips | Complete, s |
|---|--:|--:|--:|
| Overtaking alone | 11.7, 14.1, 17.7 | 2.0, 2.2, 2.4 | 15.9, 15.4, 21.2 |
| Bulk at nice 5 | 11.1, 13.3, 16.4 | 2.0, 2.0, 2.1 | 16.9, 16.3, 25.1 |
| Bulk at nice 10 | 9.3, 11.5, 12.9 | 1.5, 1.5, 1.5 | 18.5, 18.5, 26.6 |
| Overtaking alone, again | 16.8, 18.7 | 2.6, 2.1 | 21.6, 21.6 |
| **Nice 10 for half a second after each miss** | 11.6, 13.4 | 1.5, 1.5 | 23.4, 23.1 |

It is a trade: guests run a fifth to a third sooner, and the copy takes 7 to 25% longer while they miss. So bulk yields only on a node that is carrying
misses. The nodes that carry bulk in a large site carry none. This benchmark's readers miss until the copy ends, so it does not show what that saves.

Such a boot still misses its target of 10 s. Its 60 to 75 misses would take 5 to 6 s at a bare round trip, and both sites and the guests share these cores.

## A piece that is coded already

With 1,000 clones on 100 Mbit/s, 42 to 79 chunks still crossed twice, and the p99 miss was the whole 2.5 s that a guest waits. Guests' own
reads filled the link there, and since they never wait at the gate, coded pieces waited for seconds. Raising the wait from 1 s had only made fewer of them.

A refusal now lets that piece, and those before it in its stream, leave at once. They still use up their turns, so the others make up for them.

| The storm of `bench/moves.sh many`, seed 51, on ten cores | Chunks sent again | Boot misses' p99, round trips | Running, median and worst flock |
|---|--:|--:|--:|
| The piece waits for its turn | 72 | 33 | 5.9, 6.1 |
| **It leaves at once** | 0 | 12 | 5.8, 5.8 |

In one run each, a held base and a flock that never booted ran as soon as before. Beside other traffic the boot's p99 fell from 6.3 to 3.8.

## What remains

The p99 is still over 2.5. A piece that is waiting to be decoded at the destination cannot be overtaken, and the guesses around a miss
skip claimed chunks, so each read of such a file takes a trip of its own. Neither was measured apart.

Reads beside 20 moves had a p99 of 2.4 to 11 round trips, from about 100 reads a run. They were not measured again once coded pieces could pass the gate.
