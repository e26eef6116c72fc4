# Streams are not synced

## The problem

A host had its journal synced after every 8 MiB, which bounds a flush and the backlog of a new segment. A stream's bytes were so written to three disks,
folded a tenth of a second later, and then freed. That was 3 of the 4.8 disk bytes for each byte, and a stall at every change of segment.
[Sending large writes straight to chunks](large-writes.md) had avoided it, but that second path lost data and was taken out.

## Options

Every byte is still on three nodes before its answer, and the writer already counted folded bytes as synced. What is left is to keep the kernel from writing them.

| Option | Result |
|---|---|
| No unasked syncs, and nothing else | The next flush writes all that was folded too. A model's prototype took a second for the last flush of 16 disks |
| Punch the folded pages out of the file | That prototype: 414 MiB/s from 230, and 1.6 disk bytes a byte. But XFS, and ext4 in older kernels, write a range before they punch it (from memory of their sources, not tried), and hold up appends meanwhile |
| A new segment for each fold | Not built. It takes a commit, and both segments are fed until the fold ends |
| **Put the unsynced end in files of 4 MiB, and delete those** | Below. Every file system drops a deleted file's pages |

A node does that by itself once 8 MiB are unsynced. Each append says how far the journal is folded. A sync copies what is left into the segment's file, so marks,
the flush log and the format of that file are unchanged. Reads lay the parts over the file, so a full or read-only disk still gives all that it has.

## What the model found necessary

A node that repairs a journal reads the disk's record, and then the segment from where that record says. If a fold commits in between, the entries there may be
gone. A node that has restarted would then show a short copy, the repair would take that for the end, and the ticket would not stop it. That loses
acknowledged writes. So a node leaves an empty file that says how far it has dropped, and whoever asks for less finds damage. The model has this as `ForgetsWhatItDropped`,
in a new scope with two entries and a janitor, of 4.4 million states.

The model does not cover a part that comes back from a power cut as zeros, after it was copied and synced. A start takes only a part's sound entries, and a property test plays that on files.
The case `promise-streams-outlive-power-cuts-and-kills` cuts the power of real ext4 file systems under two streams. The checker's emulated machines were not given such streams.

## Gain

Data that compresses to half, on ext4, at a load of 100 to 150 on 32 cores. Trust the bytes. The floor is about 1.6 for a stream. Runs were in turn, with temporary switches.

| | Before | This alone | With [pacing](pacing-writers.md) |
|---|--:|--:|--:|
| A stream of 768 MiB at depth 8: disk bytes a byte | 3.6, 3.6 | 1.8 | 1.6, 1.6 |
| MiB/s | 76, 145 | 172 | 149, 216 |
| Slowest write, ms | 1,647, 252 | 131 | 123, 91 |
| Random writes of 4 KiB beside `gc`: disk bytes a byte | 5.6 | | 3.3 |
| 16 streams of 64 MiB: disk bytes a byte | 4.0, 3.8 | 4.1 | 4.3, 4.0 |

The 16 streams gained nothing: each got 12 MiB/s here, so its bytes were a second old before their fold ended.

## Costs

- A flush after a stream has up to 64 MiB to copy and sync, not 8. So has a new segment's backlog.
- After a restore of the catalog, a disk that has had a stream since the backup goes back to the backup's root. That used to take 256 MiB of writes, and then about 16.
  That [lost flushed writes](bugs/loss-stream-after-backup-costs-the-restored-disk-its-journal.md), so a backup now turns parts off for the segments that it lists.
