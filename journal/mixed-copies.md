# Keeping the link full while clones are compared

## The problem

[The 3 TB move](six-hundred-machines.md) filled 56% of its link with the bases missing, and 35% with them held. A clone's
share of its base is **sparse**: nearly every leaf differs, which costs many calls and hardly any link bytes. Its own data is
**dense**. The walk did all of one kind and then the other.

## A stand-in for 300 storage nodes

On one machine the same flock already filled 86% and 76%, which is why [the first try](follow-the-elder.md) showed nothing. What a large
site adds is time: each step waits 131 or 262 ms for company in its calls. `mixed-copies/linger.patch` applies to `82b7a32`. With
`LINGER_NODES=300` it adds those waits as sleeps, and gives the coder the patience of a crew of 32. Release 0.3.0 then showed the
cluster's fill and its dip. The stand-in has none of the cost of real calls.

The flock is 16 VMs of 4 GB (`--bases 1 --own 0.033 --packages 0.03`), at 500 Mbit/s and 80 ms. Each site has three storage nodes with their data in
memory. One of them is its link node, on three cores at the source and four at the destination. Each cell is one run on a busy machine.

| Fill, and seconds | Base missing | Base held | Another clone held |
|---|--:|--:|--:|
| 0.3.0 | 55% in 76.6 | 45% in 37.5 | |
| Two pools, clones follow, deeper rooms | 71% in 59.8 | 58% in 29.3 | |
| [Level 1](level-one.md), and comparing paced by the link | 75% in 56.8 | 57% in 29.8 | |
| Leaves that the basis lacks are dense from the start, and a large crew's patience | 79% in 54.1 | 68% in 25.1 | |
| A steady window, and cached pages | 85% in 50.0 | 75% in 22.9 | 59% in 29.7 |
| Comparing begins at the end | | 76% in 22.4 | 57% in 30.3 |
| **Dense data is handed back sooner** (`82b7a32`) | **90% in 47.2** | | **61% in 28.2** |

Runs this short are mostly start and end. Between those, the last rows carried 91 to 100%. Link bytes grew by 0.2% with the base missing
and with it held, and no chunk crossed twice. On separate machines, with 12 VMs of 60 GB at 2.5 Gbit/s and the base missing, `8e75c4f` filled 96%.
That copy took 119 s, where it had taken 143.

## The choice

- **Two pools of tasks.** Leaves are dense if the basis has none there, or if a link node hands them back. Each kind is sized by its own
  experience. Sparse tasks get a third of their slots while they keep up with the dense ones.
- **Clones follow their elder,** in about 16 batches. Dense batches are handed out one at a time, so that some are complete early.
- **From the end.** A clone's own data tends to lie after its image's. Found early, it is a backlog that fills the link to the last.
- **Deeper rooms.** Bulk's bounds on memory and on each lane's load grow up to three times with the site's waits. At their old size a piece
  waited 390 to 560 ms to be read at the source, of which the read was 131.

| Not built | Why |
|---|---|
| One pool, with disks visited in a shuffled order | At the start only 3% of its tasks would be dense |
| Classing each place by the first clone to reach it | Clones reach a place together |

## Wrong guesses

- **That order and processors were all.** With both mended, fill stayed at 80 to 90% with idle cores. The pacer's slack swung between 0.05
  and 0.8 s, because it reacted as if a change showed in a round trip. It now counts the waits, and lets more bulk stand at the gate.
  Boot sets pass that extra bulk. The pacer's simulation went from 92% to 99%.
- **That a held basis is the base image.** On separate machines a held copy began with 18 s of idle link. Taking another clone as the basis reproduced
  that here. Such a basis has data everywhere, so nothing was known to be dense, and sparse runs also went first at each link node. They now take turns.
- **That a sparse task which meets dense data may as well fetch 128 MiB of it.** Such tasks held every sparse slot while they waited for the link.

## What remains

- **Comparing could finish after the link.** Six VMs of 40 GB (`--squeeze 3`, 80 Mbit/s, another clone held, launched meanwhile) filled 81% in 77.5 s,
  and the last 8 s were idle. Keeping comparing 1.3 times ahead gave 88% in 71.2 s, and `82ea4b3` does that.
- At full size the link [was not filled](six-hundred-machines.md#the-third-run).
- Where the basis is another clone that was held already, the source reads that clone's own data as a basis, and gains nothing.
- A link node of 0.3.0 takes an unfinished elder as the basis of its guesses. In a site of mixed releases some of those may cross twice.

## The walk's memory hid the new data

[At full size](scale-0.6.0.md) a move with its bases held left the link mostly idle for 21 s. The walk holds 2,048 GiB of branches at a time, taken from the start of each disk, and the flock has 3,000.
All of those batches advance together, so the clones' own data was reached only when two thirds of the comparing was done. [The ablation](walk-ablation.md) that removed walking from the end was too small to meet that bound.

Now a disk's batches go in order of how many more blocks they have than the basis at the same place. The upper pages say that, so it costs no call over the link, and it does not assume where a file system puts new data.

[`held.sh`](mixed-copies/held.sh) copies twelve clones of 8 GB over 250 Mbit/s, with both sites on four cores and the bound scaled to two thirds of the flock. The link alone takes 26.5 s.

| Seconds to the end, in turn | Cores shared with other work | Quiet cores |
|---|--:|--:|
| In order of position | 39.6, 41.1, 61.2, 64.7 | 31.8, 33.0, 33.5 |
| **Most grown first** | 37.8, 36.1, 43.4, 48.5 | 32.2, 32.2, 38.9 |
| That, and scattered chunks yield to others whenever the link has room | 39.1, 39.9, 40.3 | 30.3, 30.9, 34.2 |

It won every pair where comparing was slow, and gained nothing on quiet cores, where each run's time follows its processor time. The third row is within the spread, and was not adopted.
**Neither has run at full size.** It cannot help where the basis is another clone, which has data everywhere.

## Real disks

`scripts/link-bytes.sh`, on newly built images in which one VM did not change on the second night. One run each.

| MB | Night 1, at 1 and 10 Gbit/s | Night 2 |
|---|--:|--:|
| 0.3.0 | 367.5, 366.6 | 35.8, 37.0 |
| `82b7a32` | 368.1, 368.7 | 37.1, 36.1 |
