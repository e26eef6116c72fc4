# Counting what a job has left

## The problem

`bytes_remaining` came from the walk alone: the data under no seal and no finished task. A boot set crosses before the walk
starts. I moved a 48 MiB disk whose profile covered all of it over 80 Mbit/s, and asked every 0.7 s:

| MiB over the link | 7 | 15 | 23 | 30 | 38 | 46 | 48 |
|---|--:|--:|--:|--:|--:|--:|--:|
| MiB said to be left | 48 | 48 | 48 | 48 | 48 | 48 | 0 |

A copy of the same disk fell at half the pace (29 left with 42 across), since the profile's fetch raced the walk. With no
profile the figure was right.

## Options

| Option | Built | Outcome |
|---|---|---|
| Subtract the bytes on the link | no | Wrong by the compression ratio, and counts what is not yet durable. The resume check relies on the figure meaning confirmed |
| The size less all that has landed | no | Stands still again once the walk has found that most of the flock is held |
| Take what lands off the last figure, and keep the lower of that and the walk's | yes | Both are upper bounds, so the lower is too |

Link nodes count a chunk once it is durable, whoever asked for it. A chunk of which the disk uses only part is counted whole,
so the figure can run slightly low. It stays above zero until the last seal.

One test had used the figure's first fall to learn that the boot set was durable. The job now says that in `boot_set_here`.
