# A summary of the flush log

## The problem

Nine damaged sectors in a row of the [flush log](flush-log.md) could hide a whole record. Nothing said whose it was, or whether there had been one.
So [every segment of the node lost its say](bugs/loss-damage-in-unused-flush-log-costs-every-journal.md).

## Options

Only the last was built.

| Option | Why it lost |
|---|---|
| Take the log out | The logs that 0.8.0 left must still be replayed, and the bugs were in the replay. Small flushes would take two syncs of a growing file each |
| Only retire the log at a clean stop | The same damage after a crash or a power cut would still cost every disk |
| A flag in each segment that it uses the log | It spares quiet disks, but not a busy one whose file is whole |
| **A summary at another place, in the same sync, and retire the log at a clean stop too** | One more write for each commit |

The summary has the log's end, and the last position of each segment in it. A flush is confirmed only after both writes are synced, so the summary is never
behind a confirmed one. It may be ahead, so it is used only to bound what damage can hide.

A log that is kept for some segments gets a list of them, since its damage would otherwise cost all later ones too at the next start. A clean stop writes an empty list.

## Cost

Each commit writes one more page, and up to four with many segments. It takes no further sync. At most 1,022 segments have records in the log at once, and a
checkpoint begins at half of that. Others sync their own files meanwhile.

After a crash, damage to both the summary and a stretch of the ring still puts all of a node's segments in doubt. So does such a stretch in a log of 0.8.0.
