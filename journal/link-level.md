# When the zstd level falls

## The problem

Level 9 codes about 80 MB/s on a core. Level 3 is nearly four times as fast, and sends 5% more of real disks on a first night
and 8% more on a second ([Bundles, streams and levels](link-streams.md#levels)). Staying at 9 once left 10 Gbit/s
[80% empty](six-hundred-machines.md). Falling within seconds, as release 0.2.0 did, made the real flock send 393 and 41.4 MB from a busy source,
over its targets of 381 and 41. That release also had one test of whether the link has room for bulk, and another for boot sets.

## The choice

There is one test: the share of pieces that get onto the link without waiting. A node keeps level 9 until it has coded 1.6 GB for a link with
room, with no pause of 4 s. From then on it takes the highest level that fits in a fifth of its cores while the link has room, and in
three quarters while it is full. Boot sets follow the same rule, but never go above 9.

The patience is in bytes, because seconds would run out soonest on a busy machine, which was the fault. It is 20 s of one
core, and was chosen knowing that the real flock's first night gives each of two link nodes about 0.9 GB. A flock several times that
size, from a source that cannot fill its link, does pay the 5%.

Level 1 is gone. It sends 8% more than level 3, and was reached only when level 3 took three quarters of a node's cores.
[It came back](level-one.md) when level 3 proved slower than is assumed here.

## Bytes

`scripts/link-bytes.sh IMAGES 1gbit`, with both sites on the cores given, at a load of 35 to 45. One run each.

| MB, and seconds | Five cores: night 1 | Night 2 | Twelve cores: night 1 | Night 2 |
|---|--:|--:|--:|--:|
| 0.2.0 | 378.9 in 10 | 38.7 in 3 | 367.9 in 8 | 37.7 in 2 |
| **Patient** | 368.1 in 14 | 38.2 in 3 | 366.4 in 8 | 37.6 in 2 |

## Fill

`bench/one-link-node.sh BINARY CPUS` gives one node of four cores a seventeenth of 10 Gbit/s, and 4.3 GB to send. The node
also stores the data. Runs went two at a time on an otherwise idle VM of 32 cores. `link-level/switches.patch` applies
to `90a0d4b`.

| | Fill: whole copy | From 32 s to the last 4 s | Seconds | MB |
|---|--:|--:|--:|--:|
| 0.2.0 | 86% | 89 to 97% | 68.5 | 4,344 |
| **Patient**, beside that run | 87% | 90 to 97% | 67.9 | 4,345 |
| **Patient**, twice more on another VM | 95%, 95% | 98 to 99% | 61.9, 62.3 | 4,338, 4,338 |
| `PATIENCE=0` | 96% | 97 to 99% | 61.8 | 4,345 |
| `SHARE=0.5` of the cores on a full link | 94% | 97 to 99% | 63.0 | 4,341 |
| `LEVEL=3` | 95% | 95 to 98% | 62.3 | 4,344 |
| `LEVEL=9` | 86% | 83 to 97% | 68.4 | 4,330 |

The level fell after 12 to 24 s, which cost about a second at most. The VM's own host was busier for the first two rows and the last two. Synthetic
data hardly cares about the level, and shrinks 2.5 times where real disks shrink 5 times, so real disks need twice the coding
for the same fill. That was not measured, nor were 17 such nodes together.

With 20 VMs and the base missing at 1 Gbit/s, where boot sets could drop to level 3 before, three seeds ran after 2.7, 2.9 and 2.8 s on
0.2.0, and after 3.7, 2.6 and 2.7 s now.
