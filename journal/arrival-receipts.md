# Receipts for snapshots that a backup lists as arriving

**Problem.** A project's lock names no snapshots. A restored site whose backup lists a copy as arriving must decide whether it had come, and so is locked. It looked at its data, where damage and absence look alike.
Three fixes in a row read the data more cleverly, and testers (models) beat each: last with a lost top page, and with another flock's damage that let the seals expire.

| Option | Outcome |
|---|---|
| Read the data more cleverly again | Lost three times. The data does not hold the answer |
| Keep every such copy | Not built. One that never came would be damage that nobody can delete |
| A lock of its own for every arrival | Not built. It is a sync on every node for every copy |
| A lock of its own for the copies that a backup lists | Not built. It misses a project's lock that is set after the arrival |
| **A receipt for the copies that a backup lists** | Chosen |

**Design.** While a backup streams, each flock in it with unfinished snapshots gets a note. The transaction that finishes such a snapshot turns the note into a receipt, whether or not there is a lock.
The note's own transaction does so for one that was finished since the backup's instant, so there is no gap. A receipt is stored as a lock that has ended, so the nodes' folders and the restore needed no change.

**Cost.** A backup makes one commit for each flock with a copy under way, and each such copy one small write on every node. A transaction that finishes or drops a snapshot reads one more record, in the same round.

**What is left.** The search of the data remains for backups of earlier releases, for `site recover`, and for a backup whose notes could not be written in 5 s. Such a backup still succeeds, since a catalog that takes no changes needs it most.
