# Maps that grow by patches

## The problem

A fold replaced a leaf of 4.7 kB or more for each span that it touched. Scattered writes of 2 kB, compressed, were therefore
stored at 2.7 times their size, a cut waited for all those leaves, and a repeat move had to send, store and seal each of them.
[Grouping](compaction.md) had taken the overhead out of that work, but not the work.

## Designs that arithmetic ruled out

For a full disk of 100 GiB, with 25,600 leaves and 3,000 writes in a fold. A ratio of 1.3 allows 600 bytes a write, of which a
chunk's header and its entry take 115. None of these was built.

| Design | Why not |
|---|---|
| A cut that commits at journal positions | It hides the wait from `snapshot` only. A hand-over needs the root, and no byte is saved |
| Folding less often | A leaf needs 10 writes to pay for itself: 1 GB of journal and memory for each disk |
| A small page over each leaf | One more object for each write, and 350 bytes a write for the branches. Leaves would gain pages as children |
| Changes buffered in the lowest branches | Every fold rewrites all 100 with their buffers: about 2,300 bytes a write |
| One list of changes, updated in place | At its best length, 1,300 bytes a write, and a cut rewrites megabytes |
| Changed blocks packed into a log | Cheap to send, but a block loses its place, and so the basis that the link codes it against |
| A second field in `Root` | An earlier release would ignore it, and collect or leave out the data. It refuses a page of a new version |

## The design

The top page lists patches: sorted pages of changes. So a read takes no more round trips than before, and collection needed no
change. A fold adds one run of patches and merges it with earlier runs of up to twice its weight. A patch goes down into the
leaves when it has 16 blocks for each. Only a patch that lies over no other may, so nothing needs a tombstone.

Older runs keep dead versions of busy blocks, which would cross the link. So a merge that finds blocks written twice goes on to
merge longer runs. That rule rests on arithmetic, and was not measured alone.

Patches alone leave a cut up to 4,000 chunks to store for each disk. Folding every second would cost two catalog writes each time.
So chunks are **drafted** under the fold's hold every 128 separate writes, with no commit, and work in the background gives way to a cut.

## What each part gains

`folds cut 10 2000`, one run of a development build: 1.8 s and 7.5 processor seconds before, and 0.03 s and 0.13 with patches and drafts.
The two were not timed apart.

The rest are single runs of `bench/busy.sh`, release builds, at a load of 50 to 150 on 32 cores. Trust bytes, and processor time within a third.
Bytes are over the writes' compressed size.

| Case | | 0.5.0 | Patches | And probes |
|---|---|--:|--:|--:|
| `scattered`: 0.1% of 20 disks, 344 MB | Stored | 2.73 | 1.06 | 1.06 |
| | Link | 1.077 | 1.026 | 1.026 |
| | The move's processor seconds | 88.8 | 42.6 | 26.5 |
| `runs`: the same in runs of 1 MiB | The move's processor seconds | 11.0 | 12.0 | 12.8 |
| `stored`: 4% of one disk, so leaves are replaced | Stored | 2.93 | | 1.23 |
| | Link | 1.009 | | 1.020 |
| | The move's processor seconds | 67 | | 57 |
| `stored-old`: 10%, after 30 nights | Stored | 3.85 | | 2.28 |
| | Link | 0.981 | | 1.006 |
| | The move's processor seconds | 39 | | 50 |

I expected the leaves to be most of a repeat move's cost. They were half. Much of the rest was reading each block's basis: its leaf
and a chunk a dozen times its length. **Probes** try one in 12, and skip the others while none gains. These writes are new noise,
which is the best case for that. A first idea for a probe, "does a delta exist", would have been fooled by padding, which matches any basis
and which zstd removes anyway. So a probe compares compressed sizes. What remains is spread over the calls and writes for each chunk, much of it in the kernel.

## On an idle machine

One run each, in turn, on 32 cores that ran nothing else, with the data in memory. `busier` is 60 disks of 32 GiB, each taking 500 writes a second,
and was checked around every write. `night` is 20 flocks of three 1 GiB disks that are 20 nights old, and every byte was checked.

| | `busier`: 0.5.0 | Now | `night`: 0.5.0 | Now |
|---|--:|--:|--:|--:|
| Two snapshots, seconds | 1.50, 4.64 | 0.08, 0.08 | | |
| Worst launch | 7.99 | 1.66 | 1.29 | 1.00 |
| Worst time to running | 8.74 | 1.88 | 2.41 | 1.30 |
| Worst outage | 2.15 | 0.62 | 1.77 | 0.80 |
| All complete | 29.5 | 8.7 | 5.15 | 3.46 |
| Flocks an hour | | | 14,000 | 20,800 |
| MB written | 2,192 | 1,588 | 710 | 708 |
| The moves' processor seconds for each GB written | 356 | 125 | 188 | 128 |
| Stored | 3.21 | 1.08 | 1.97 | 1.23 |
| Link | 1.072 | 1.025 | 1.030 | 1.026 |

Guests write until they are stopped, so the slower release has more to send. With disks of 100 GiB neither release finished
within the 125 s allowed for a run, set-up included, so the cases of that size have no figures.

## What is still missed

[Cheaper repeat moves](repeat-moves.md) took these up.

- **A repeat move takes a third of the processor time,** against a target of a fifth, and the night is 1.5 times as fast, against 2.
- **An old disk stores 2.3 times its writes** before collection, against a target of 1.3. Compaction copies up to a block for each one overwritten.
  The other design, not compacting, leaves 1.8 times the disk stored for good.
- **A large change gains little processor time in its move**, since its leaves have been replaced anyway.
- Patches cost the link 1 to 3% there: merged patches cross whole, and so do the blocks beneath them.

## Ageing

After 60 nights of 3%, a 128 MiB disk stores 1.11 times its compressed size and a first copy sends 1.08, against 1.15 and 1.13 before.
`folds age 2 90` gives two clones, their base and a week of snapshots 2.16, 3.04, 3.57 and 3.62 times one disk at nights 15, 30, 60 and 90, against
2.14, 3.07, 3.68 and 3.74. A cold scan of that 32 MiB disk ran at 0.88 of a fresh one's speed, for 1.6 times the processor time.

## Small writes to an arriving disk

A write itself fetches nothing. But its fold needed the leaf, and the rest of a block written in part, and writers wait at 64 MiB unfolded.
That is the only path found from a write to the link; the reported 11.6 s was not reproduced. A fold now needs only the top page. It journals
a partial block again if the rest is not at the site, and folds past the first copy. Changes finer than a block would avoid even that,
but every reader of a map would have to put blocks together. A test writes 128 MiB, with such sectors among them, while the link is cut.
