# Bundles, streams and levels

## The problem

Two targets pull against each other. Few bytes want large bundles at a high level. A demand read near
one round trip wants small ones: at 5 Mbit/s an 8 MiB bundle holds the link, and the claims on its
chunks, for three seconds.

## What was tried

Megabytes of data for the real flock (six Debian VMs), without pages or requests, from the program in
`link-coding/`. Night 1 is 1,822 MB of missing chunks and night 2 is 315 MB. All rows are coded
against the basis.

| Unit on the link | History | Level | Night 1 | Night 2 |
|---|---|---|--:|--:|
| 32 KiB | none | 9 | 420.5 | |
| 256 KiB | none | 9 | | 48.6 |
| 1 MiB | none | 9 | 380.7 | |
| 256 KiB | a new frame every 2 MiB | 9 | | 46.1 |
| 256 KiB | every 8 MiB | 9 | 366.6 | 40.3 |
| 256 KiB | every 32 MiB | 9 | 361.7 | 36.7 |
| 32 KiB | every 32 MiB | 9 | 361.5 | 36.8 |

The last two rows settle it. If a connection is one zstd stream, flushed after each piece, the size
of a piece costs nothing, and can be chosen for latency alone. The price is state: about 20 MiB a
stream at the source, and pieces that must be coded and decoded in order.

Sending each piece as its own frame, with the earlier ones as a prefix, would need no state. It was
not built: the prefix must be read and indexed again for every piece, 50 times the work at 20 Mbit/s.

## A wrong guess: one piece in flight on each stream

The first build (`link-streams/`) kept one piece in flight on each connection, so that no ordering was
needed, and cut runs in half to keep some twenty connections busy. I had assumed that history past a
megabyte or two was worth 3%. The night 2 column says 20%: one VM's changes hold near-copies several
MiB apart (27.4 MB with 2 MiB of history, 19.4 MB with 32). Twenty streams over that VM would lose
them. So pieces are now numbered and pipelined, a run stays on its stream, and only a bulk run of over
4,096 chunks is cut.

The cost is that one stream moves no faster than one core codes. With a dozen runs and a machine four
times oversubscribed, a 200 Mbit/s link stayed under half full.

## Levels

With 32 MiB of history:

| Level | Night 1 | Night 2 | With long-distance matching |
|---|--:|--:|---|
| 1 | 420.6 | | |
| 3 | 388.1 | 46.3 | 381.3 (32 MiB window) and 39.7 |
| 6 | 370.3 | 44.6 | night 2: 38.6 |
| 9 | 361.7 | 36.7 | night 1: 361.8 (32 MiB window) |
| 12 | 360.7 | | |
| 16 | 352.7 | 35.5 | |
| 19 | | 34.4 | |

- Level 9 is the usual one. Level 12 doubles the work for 0.3%, and is left out.
- Levels 3 and 6 miss the distant copies only because their tables are small, so they get
  long-distance matching. Level 9 gains nothing from it, nor from a window over 8 MiB.
- [When the level falls](link-level.md) has its own entry.
- 16 and 19 are used only when one stream outruns the link, because the last run of a job has one.

Through the whole system at 1 Gbit/s, every byte counted, the first pipelined build sent 366.1 MB and
38.9 MB.
