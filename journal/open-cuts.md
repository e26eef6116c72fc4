# A cut is recorded before its last blocks come

## The problem

A guest of an arriving flock may write one sector of a block that has not come. A map has only whole blocks, so a cut waited for the link, with its
instant in the memory of one host and one runner, and with the flock's lock. Two cases showed snapshots that succeeded with a much later state.

## The options

Only the last was built.

| Option | Why it lost |
|---|---|
| Fail the job when it starts again | The manual promises that it outlives its runner, and that a salvage lets it finish |
| The host keeps the cut for the next runner | A salvage replaces the roots under it, and the second snapshot still waits |
| Store the missing part of the block as a hole | A clone would read an error where it should wait, and the snapshot would commit with holes |
| List the snapshot, and store the writes beside it | Chosen. Pins, names, order, deletion and salvage then work as for any arriving snapshot |

The host still waits a second first, so on a working link a cut is as it was. Afterwards one link node adds the writes when their blocks come,
or a salvage adds them to the root with holes. The transfer does not commit before that.

## What is left

A cut still waits, with the lock, if the top page of a disk's map has not come, or beyond 65,536 such sectors. If it is interrupted then, the snapshot fails.
