# Work belongs to its epoch

## The problem

A node runs on through a restore on another. A journal's repair read a disk before the restore and committed after it, since the backup had the same ticket, and
[flushed writes were lost](bugs/loss-journal-repair-across-restore-deletes-flushed-writes.md). Job runners had the same shape: a backup has their `Run` with the same fence. Only collection was bound.

| Option | Verdict |
|---|---|
| Renew every ticket in the restore | It mends one table. The next piece of work has another counter |
| A node exits when it hears of a restore | Complete, but a host would drop its guests' connections, and it needs a supervisor |
| Fail each task's first write in a new epoch | A loop that retries on errors goes on with what it had read |
| Collection's `within`, as it was | It reads the epoch in each transaction: one more round trip for every commit of every job |
| **`within` at the roots of the work, with no read** | Chosen |

A restore writes every row at its first revision, so the version of the `restored` record is known from the epoch. A first attempt lists that version among its reads without having read it, and the voters find the conflict.
Only a second attempt reads the record. The work is then dropped, and begins again from its first read.

`Wiring::spawn` binds each loop of a link node, so a new loop is bound unless it asks not to be. Four do ask: they measure, or must run while the catalog is away.

## Left

A task is bound only if it is spawned with `in_same_epoch`. One that is not, but whose parent aborts it, ends when the node hears of the restore, which can be a moment after its first commit there.
API requests and answers to other sites are not bound. The answers check the letter's epochs in their transactions. The storage nodes' own loops are not bound either.

## Cost

One more key in each commit of a job, and one read at each loop's start.
