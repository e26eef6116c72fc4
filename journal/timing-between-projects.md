# What a project can learn by timing

Chunks are shared between projects on the link. Byte counts were already hidden from a project's credential, but a copy that lacks
one chunk takes a round trip longer than a copy that lacks none. That tells whether a neighbour holds a guessed 32 KiB.

## Method

Two local sites of three nodes, 80 ms apart, with the development build on a busy machine. One project copies random disks of
32 KiB to west. Another imports one-disk flocks, alternately with one of those and with fresh bytes, and times each from the request
to the end of `job wait`. The last column is the share of pairs in which the held guess was faster: 1.0 is a perfect test, and 0.5 is none.

| | Guesses of each kind | Held, ms | Not held, ms | Held is faster |
|---|--:|--:|--:|--:|
| `copy`, before | 10 | 215 to 266 | 338 to 386 | 1.00 |
| `move --when complete`, before | 10 | 358 to 442 | 459 to 582 | 1.00 |
| `copy`, after, at a load of up to 350 | 15 | 2,304 to 3,251, and one of 161,722 | 2,428 to 3,667 | 0.62 |
| `copy`, after, at a load of 60 to 140 | 40 | 2,152 to 3,165 | 2,162 to 3,119 | 0.49 |
| `move --when complete`, after | 15 | 2,435 to 3,451 | 2,482 to 3,582 | 0.57 |

With 15 guesses the standard error is 0.11, so the 0.62 settled nothing, and I ran 40. The copy of 162 s came while the whole machine
stalled: an import beside it took 246 s and not 21. I did not look into it further.

## Options

| Option | Verdict |
|---|---|
| Round the times in a job's view | `show` at the destination, `export`, `rm` and the next queued job all tell when the snapshot was committed. Each new route would be a new leak. Not built |
| Commit at fixed steps, such as powers of two | The attacker pads the copy until it ends just before a step, and one round trip pushes it over. Not built |
| Take as long as sending everything would | Closes it, and gives up the point of the product. Not built |
| Send what this project has not sent before | Needs each chunk's owners at the destination, and sends every common base once for each project. Not built |
| **Delay the commit itself: to 2 s, and then by up to 1 s at random** | One place, which every observer goes through |

Noise is usually a weak defence, since repeats average it away. Here the first copy brings the guessed chunk, so a guess can be timed
only once for each collection cycle. The floor makes all small copies alike. A copy padded past it keeps the link busy, so one chunk
should add its bytes and not a round trip; I did not measure that case.

The destination decides by the flock's project and not by who asked, because a project can watch an admin's job, or a schedule's, on its
own flock. It costs such a job 0.5 s on average, or up to 3 s if it is small, with its place in the queue held meanwhile. A move's later
rounds are exempt: their times forecast the pause, and the last one is the pause.

## What is left

**A guest reading an arriving disk tells held from missing perfectly.** With bulk capped at 1 Mbit/s, so that the walk stayed behind,
30 readers each read one guess over NBD just after a move: 9 to 51 ms if held, and 137 to 198 ms if not. I closed none of this. The only
defence is to make a held chunk wait a round trip too. The chunks that a boot reads and that another project brought are the common base
image, so that would slow exactly the boots that sharing speeds up. It could be limited to reads outside the boot profile, but a first
boot has no profile, and a host does not know who brought a chunk.

By reading, and not measured: the same round trip shows in how long a kernel takes to load before a move's launch, and in the later
rounds of a move whose guest writes the guess. A large held file shortens a copy by more than the noise. All need the exact bytes of
whole blocks, so encryption inside the guest ends them.
