# Catching up in proportion to what was missed

## The problem

A starting node compared one digest for each partition, and listed every partition that differed. On a site that is being written to, that is
nearly all of them. The floor is one look-up and about 40 bytes for each entry that it missed.

## Options

| Option | Verdict |
|---|---|
| A numbered log, replayed from the number that the node last had | Not built. The number must be stored with each peer's data, and it lies after a rollback of one folder, a dropped copy or a peer's own restart |
| A tree of digests in memory | Not built. Leaves of 32 entries take 160 MB at 625 million entries, and go into every checkpoint |
| **Slices**: both nodes read a partition, and exchange a hash for each 32 entries | Built. It saves bytes and look-ups, and still reads the index |
| **Suspects**: compare the digests again, less the chunks that either node has lately changed or still owes the other | Built. Digests are XORs, so that takes one look-up a suspect |

The last two are both kept: suspects first, and slices for what still differs. The lists are only guesses, so nothing new is stored and
an old disk needs no rule of its own. A partition of which a node has under half is listed at once.

Writes go on during a comparison. Each folder remembers its last 65,536 changes with their old and new hashes, so a look-up can be wound back to the
instant of the digest. The node's digest may also match at any later instant, which covers offers that land while the call is out.

## Figures

`cargo run --release -p flockshift-site --example catch_up -- ENTRIES` has three nodes that take 2,000 new chunks a second. The counts are of all
three and the writer, from the node's start until the site is healthy, and include the missed chunks. The first two designs were switches in the
same build. They ran side by side on 32 cores with a load of over 100, so trust the counts more than the seconds.

| 10 s away, three times | Seconds | Processor seconds | MB | Entries read |
|---|--:|--:|--:|--:|
| 3 million entries, listing as before | 4.3 to 6.9 | 8.3 to 9.2 | 63 to 67 | 3.0 to 3.1 million |
| Slices alone | 1.0 to 1.7 | 2.6 to 2.8 | 7.8 to 8.4 | 3.2 million |
| **Suspects, then slices** | 0.6 to 0.9 | 0.8 to 1.0 | 7.8 to 8.1 | 124,000 to 128,000 |
| The same on six cores that only one other run shared, nine times | 0.37 to 0.61 | 0.75 to 1.06 | 7.7 to 7.9 | 121,000 to 129,000 |
| The same design at 30 million entries, on the crowded machine | 0.4 to 0.7 | 1.6 to 1.8 | 8.6 to 9.4 | 144,000 to 160,000 |

| 20,000 missed of 3 million, and both peers have restarted since | Seconds | Processor seconds | MB | Entries read |
|---|--:|--:|--:|--:|
| Listing | 28 | 63 | 459 | 25 million |
| Slices alone | 14 | 25 | 79 | 28 million |
| Suspects, then slices | 15 | 27 | 95 | 29 million |
| The same at 30 million entries, in a quieter minute | 30 | 158 | 154 | 244 million |

Listing was not measured at 30 million: its run was stopped after five minutes, before its first result.

A wrong guess costs 5%. The index is still read, once for each peer and direction, when nobody remembers the difference: after a rollback, a large
sweep that the node missed, a restart of the peers, or over 131,072 writes that one peer owes it in 512 partitions. Finer digests on the disk would be the next step.

## The model

`crates/store/src/history_model.rs` drives the shipped arithmetic from every pair of starting states and every set of suspects, with writes and
deletions between all steps. It fails without the comparison of the rest, without taking the suspects, and without winding back.

## What I had missed

- The old comparison included the packed length, so two good copies that were compressed differently made a partition differ for ever.
- A fetch that came back short listed its whole partition, to tell a dropped chunk from an unreadable one. It now lists those prefixes alone.
