# Coding against a basis

## The problem

A changed chunk is mostly what was there before. Cut afresh, the real flock's second night has 518 MB
of missing chunks for 315 MB of changed blocks, and a changed database block differs in a few bytes.
The target for that night was 41 MB, and the best peers send 83.

zstd's own answer, the old bytes as a prefix, can only be given when a frame starts. That rules out
the long streams of [link-streams.md](link-streams.md). So the question was whether a separate step
before zstd could do as well.

## What was tried

Night 2 in MB, at level 9 with a new frame every 8 MiB so that the prefix can compete. The code for
every row is in `link-coding/`.

| Before zstd | Changed blocks only | Cut afresh |
|---|--:|--:|
| Nothing | 43.6 | 52.6 |
| Drop unchanged 4 KiB blocks | | 43.2 |
| XOR blocks that are half the same | 44.2 | |
| XOR blocks that are seven eighths the same | 40.6 | |
| Copies of 8 bytes or more | 42.3 | |
| Copies of 32 bytes or more | 42.2 | |
| The same, from 16 KiB around the chunk | 42.2 | |
| **Copies of 128 bytes or more** | **40.3** | **39.8** |
| The basis as a zstd prefix | 40.0 | 39.8 |

With 32 MiB frames, which a prefix cannot have in bounded memory: nothing 39.9, XOR 37.6, and copies
of 128, 256 and 1,024 bytes 36.7, 36.8 and 37.2.

I expected XOR to win on database pages and short copies to beat long ones. Both were wrong. Two
unrelated table pages are already half the same, since rows are padded alike, and XOR or a short copy
then breaks up text that zstd would have matched better. The step should take only what is plainly
the old data, and leave the rest alone.

Long copies match the prefix, work a chunk at a time, and let the destination read only the basis
that was used. They also make the way that a disk was cut almost irrelevant to the link: 39.8 against
40.3. The same code, with 32-byte copies, codes a page against its earlier version: a leaf with one
changed entry costs about 130 bytes with its request, against 4.7 kB.

## Finding the basis untold

On night 1 the base image as basis saves only 4 MB of 366. It matters for clones with scattered small
writes: 100 bytes changed in every 64 KiB of a 16 MiB disk leave over 8 MiB of chunks missing, and
under 0.4 MB crosses (`crates/link/tests/transfers.rs`).

Counting shared pages was the first idea, and finds nothing in just that case, where every leaf
differs. So the destination compares chunks, by place, in 24 sampled leaves, against its pinned roots
of the same size that the source has too. It misses a clone that was resized, and a base that is
outside the 128 candidates. It runs before bulk and never before a launch.

## Blocks that only the destination holds

First moves of synthetic flocks sent 1.15 to 1.26 times the minimum. A chunk is missing if one of its blocks
is, and two things cause that: a clone overwrites a block of its base, and a file that another disk has at
another offset shares its first and last chunks with other files. A basis helps with the first only if both
sites hold it, and never with the second.

| Design | Why not, or why |
|---|---|
| Send one clone first, as the others' basis | Does nothing for files at other offsets, or for a base that the source lacks. Boot sets cannot wait for it. Not built |
| An index of every block at the destination | Eight times the chunk index, and a round trip for the source's hashes. Not built |
| The destination guesses similar chunks and sends hashes of their blocks | Chosen. No round trip, and the reply is an ordinary delta |

The guesses are the chunks at the same place in the pinned disk that the arriving leaves most resemble, and
the chunks that other disks have just after the same predecessor or just before the same successor. New data
has no such neighbours, so it pays for no hashes. Three bytes a block are enough, because a false match only
fails the chunk's fingerprint and has it sent whole.

| 20 VMs of 128 MB, seed 1: bytes over the minimum | Before | After |
|---|--:|--:|
| Base missing | 1.15 | 1.08 |
| Base only at the destination | 1.25 | 1.12 |
| Base at both sites | 1.15 | 1.11 |

Real disks gain little: the first night's 367.1 MB became 366.3.

A fresh seed with 256 MB disks reached 1.153 with the base only at the destination, just over the
target of 1.15, and 1.131 in a later build. The same flock sends 1.108 when the source has the base too, and so can code pages and parts of
blocks against it.

What is left: files too short to contain a whole chunk, a similar chunk that is still in flight, and pages.
Each link node remembers only the neighbours in leaves that it fetched for, about 4 GB of distinct data, so the
gain from siblings should shrink with many link nodes or very large flocks. The gain from a base does not
depend on that memory.

## Naming chunks by place

Night 1 asks for 56,000 chunks: 1.8 MB of fingerprints, or 0.2 MB by span and extent. On night 2 that
is about 2% of all bytes. Pages are still named by fingerprint, as there are few.

## Look-ups

A changed leaf has some 128 chunks, and at first each was looked up. A leaf of the basis that is sealed
at the transfer's floor vouches for all that it lists, so now only the new ones are. For 3 TB with 0.1%
changed that is about 180,000 look-ups in place of 11 million (counted from 88,921 changed pages).
