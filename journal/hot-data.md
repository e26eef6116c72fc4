# Sending first what a guest uses

## The problem

A moved guest runs at the link's round trip wherever its data has not arrived. The boot profile covers five minutes and 1 GiB, so it knows
nothing of a database that has run for a month. The target: for a guest that sends nine reads in ten to a scattered tenth of its disk, that
tenth arrives within 1.5 times its own link time.

## The choice

- **A byte for each cell,** at most 2^19 cells. A use is one addition under a lock that reads took already.
- **Halved by use,** after four uses a cell. A half-life in minutes would erase the working day before a move at night.
- **Stored as the count's length in bits,** after the runs in the profile's blob. Release 0.5.0 ignores bytes after the runs, and no record or call changed.
- **Stored again only when an eighth of the counts is new.** Otherwise every cut of a busy disk, the last of a move included, would have a new blob to write and send.
- **Sent by level, across all disks,** as small tasks at every link node. Order holds only inside a node, so a node with no hot task would fill the link with the sweep.
- **A miss in hot data brings nothing around it.**

| Not built | Why |
|---|---|
| More runs in the profile | It is a list by first touch. It cannot tell a block read once from one read all day, and 32,768 runs are a few seconds of random reads |
| A root of its own for the counts | Every record and call that names a profile would need a second field |
| A sketch by chunk fingerprint | It cannot be listed, and a write changes the fingerprint |
| Two bits a cell, by share of all uses | The cut at 90% falls among the hot cells, and the last of them would share a level with cold ones |

## Figures

`hot_figures BINARY MBIT hot EXTENT_KIB 1.5 4 3` at 80 ms, on an otherwise idle 32-core machine. Four readers go on reading after the move. The link is cut at 1.5 times
the tenth's link time, counted from the request, and 400 of its blocks are tried. `walk-ablation/switches.patch` gave the switches, and ended the boot's recording after 2 s
so that the profile could not help. Cells are the median and range of six runs.

| Share of the tenth that had arrived | 1 GiB at 25 Mbit/s (`f3cb5a3`) | 4 GiB at 100 Mbit/s (`b7ed714`) |
|---|--:|--:|
| Extents of 256 KiB, with no hot pass | 34% (31 to 38) | 20% (19 to 28) |
| With the hot pass alone | 70% (68 to 77) | |
| **And no guesses around hot misses** | **87% (80 to 91)** | **97% (96 to 98)** |
| The same, extents of 1 MiB | 92% (83 to 93) | 98% (97 to 99) |
| The same, extents of 64 KiB | 70% (65 to 72) | |

At 100 Mbit/s the guest made about 2,650 reads in those 22 s, against 960 with no hot pass. **The target is missed by 2 to 3% of the tenth there,** and by more on a slow link.

## Wrong guess

That order was all. With the hot pass alone, each miss still brought the next 256 KiB ahead of bulk, and random reads made those guesses take much of a slow link.
Cold misses still do: about 150 in a run, or by estimate 18 of the 60 MB at 25 Mbit/s. Their number follows the round trip and not the rate, so a faster link suffers less.

## Second design: guesses must earn their place

The host notes, for each read that neither the profile nor the hot data foresaw, whether a guess after one of the last 16 such reads would have brought it. With fewer than two such hits in 16, it asks for no guesses.
The test does not depend on whether guesses were made, so they come back two reads into a file. A guest whose profile is no guide at all still gets them, since a boot with no profile lives on them.

| Not built | Why |
|---|---|
| No guesses while the hot pass lasts | A booting guest that strays from its profile would pay a round trip for each read of a file |
| Counting a cell as hot if both its neighbours are | It would fill the gaps of a short record, but a longer record has none |

`hot_figures BINARY 25 hot EXTENT_KIB 1.5 USES`, with the boot's recording left to end by itself. Single runs on a busy machine, where the link was the limit:

| Share of the tenth that had arrived | Before | Now |
|---|--:|--:|
| Extents of 256 KiB, 4 uses a cell | 82.8% | 97.2%, 97.0% |
| Extents of 256 KiB, 16 uses a cell | 90.8% | 99.5%, 99.8%, 98.5% |
| Extents of 64 KiB, 16 uses a cell | | 76.5% |

The 97% that we had blamed on the link was the benchmark's own ceiling. With 4 reads a cell, nine in ten of them hot, e^-3.6 or 2.7% of the hot cells are never read before the move, and nothing can know of them.
**With a longer record, the target is missed by 1 to 6 of 400 probes. With extents of 64 KiB it is still missed by far,** since the chunks that overlap an extent are nearly twice its size.

## Measured again

After [patches lost their place in the order](repeat-moves.md) and the link node was rebuilt: `hot_figures BINARY 25 hot EXTENT_KIB MULTIPLE 16`, three to five runs at once at a load of 50 to 150.

| Share of the tenth that had arrived, after this multiple of its link time | 1.25 | 1.5 | 1.75 | 2 |
|---|--:|--:|--:|--:|
| Extents of 256 KiB | 87%, 93% | 97.2 to 98.2% in six runs | 99.2% | 99.8% |
| Extents of 1 MiB | | 99.2%, 99.5% | | |
| Extents of 64 KiB | | 74% | | |

That is about one point less than before, and the target is still missed. The patches cannot be the cause: this is a first move, and they lose their place only where there is a basis.
The link was full in every run, and the share falls steeply below 1.5, so the first limit is still the chunks that overlap an extent. We did not find what costs the one point. A repeat move's hot data has no benchmark.

## What remains

- A chunk crosses whole, so small extents bring their neighbours. Blocks scattered singly cannot meet the target.
- The hot pass looks up every hot chunk under a changed leaf. The sweep skips those that the basis vouches for, so a repeat move could look up much less. That cost is not measured.
- The profile's first five minutes share the link with hot data, however stale they are.
- Nothing was measured with a real database, or on a disk large enough to have larger cells.
