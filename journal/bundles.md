# Bundles of scattered blocks

## The problem

A repeat move of scattered changes cost ten times its floor of 11 processor seconds a changed GB. Each 4 KiB block was a chunk, with a dozen
questions to storage nodes, and its basis took a chunk a dozen times its length. The targets were 30 s a GB to send and 60 to write.
**This work misses both.** It takes a quarter off the first and a fifth off the second.

## The design

- **A draft ties its short runs into bundles** of up to eight blocks, in order of place and within one GiB. So bundles form on large disks too, and nothing is
  written twice. Drafts grow from 128 writes to 512, which leaves a cut about as many chunks as before, and up to four times the bytes.
- **A bundle's first block lists its places.** The link needs no search of the map, and an overwritten run still has its basis. Without that, one dead page of
  a database would cost as much as ten live ones.
- **Only blocks that are likely to stay go in.** A GiB in which one scattered block in 24 has been rewritten gets no bundles, and its worn ones are taken apart.
- **Bases are probed by the length of the run,** in boot sets too. Stored hints were not built: a host knows whether a block resembles the old one only if it still has that.
- The hot pass skips what was used once, a host that follows staging looks less often, and link nodes keep decoded branches. These three were not timed apart.

## Processor time

Seconds a GB, on 32 idle cores with 30 nodes a site. Three runs each, in turn. The new build has the [switches](bundles/switches.patch), and still codes at level 9.
It has other changes since 0.7.0 too, so only the rows with a switch show one change's own gain. Link bytes were 0.33 to 0.35 of the writes in every run.

| | Sending | Writing |
|---|--:|--:|
| 24 disks, changes in the boot set: 0.7.0 | 170, 181, 166 | 171, 144, 134 |
| **Now** | 132, 121, 127 | 118, 116, 118 |
| `bench/repeat-cost.py --vms 8 --booted 0`: 0.7.0 | 145, 147, 147 | 134, 131, 139 |
| **Now** | 117, 129, 119 | 114, 110, 118 |
| Now, with no bundles | 138, 134, 136 | 134, 137, 128 |
| Now, reading every basis | 136, 127, 138 | 122, 120, 122 |
| On ext4: 0.7.0 | 144, 157, 149 | 145, 144, 147 |
| **Now** | 127, 128, 135 | 138, 126, 125 |

Bundles and probes each save about 17 s a GB of sending, and bundles 20 of writing. Chunks fall from 132,000 to 32,000, of which a fifth are pages.
I had expected twice that gain. The snapshot after the writes took 0.10 to 0.12 s before. It now takes 0.11 to 0.12 in memory, and 0.12 to 0.15 on ext4, which is over the 10% allowed.

What is left: the source's link nodes take 57 s, the destination's 26, and storage 17 and 18. In a profile on a busy machine, level 9 was two fifths of the source's part.
Hashing was 3% of the whole, so bases stay verified. Most of the rest was calls: a starved source sent pieces of six chunks, and each piece took about 45 calls to storage nodes.

The study's script meant to keep its changes out of the boot set, but a clone's reads feed its original's profile. Counters showed nearly all of them crossing in the boot class,
where no probe ran. `--booted` now chooses.

## Which blocks to bundle

One run each, of one disk of 1 GB over 200 Mbit/s. Each cell has link bytes, and then bytes stored in three copies before collection, for each byte written.

| | Before | **While calm** | Always | Always, and again by place at each merge |
|---|--:|--:|--:|--:|
| `--share 0.1` | 0.331, 2.01 | 0.330, 1.90 | 0.339, 1.90 | 0.328, 3.65 |
| `--hot 0.8 --share 0.1` | 0.104, 1.41 | 0.103, 1.35 | 0.113, 1.36 | 0.105, 1.97 |
| `--hot 0.8 --share 0.01 --copies 6` | 0.189, 1.38 | 0.189, 1.38 | 0.216, 1.45 | 0.212, 1.73 |
| `--age 8 --copies 2` | 0.346, 2.34 | 0.353, 2.78 | 0.353, 3.03 | 0.341, 4.44 |

Bundling always sends up to 14% more. Rebundling at merges, which the study proposed, mends that for a long interval and not for a short one, and stores up to twice as much.
The chosen rule has a price too: an ageing disk's early bundles are copied once as they are taken apart, which is the last row's 19%.

So **old disks and busy databases get few bundles, and their scans do not gain.** A chunk's hash covers all its blocks, so a bundle whose blocks die one by one is either kept or copied.
Only a store that can drop a block from inside a chunk would escape that. BLAKE3's tree would let a 32-byte value stand in for the block, but "the site has this chunk" would no longer be one fact.

| One run each, on a busy machine | Before | Now |
|---|--:|--:|
| `bench/warm.py age 60`: space, a first copy | 1.13, 1.13 | 1.12, 1.08 |
| Its scan over a fresh disk's, by 128 KiB and 1 MiB | 0.74, 0.79 | 0.66, 0.73 |
| `bench/postgres-move.sh`: three repeat moves, MB | 3.88, 3.59, 3.59 | 3.91, 3.59, 3.58 |

The scans' fall is within what such runs vary by, and was not looked into. Time to running, the boot storm and a cold read were not measured.

Two designs were ruled out on paper. Bundles within one span never form on a large disk, where a fold has less than a block for each.
Bundling single blocks as their leaf is replaced costs about as many calls as it saves.
