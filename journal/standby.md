# What a copy knows of its home

**The problem.** A failover by a shell loop started a stopped flock, since no copy said whether its flock
ran. A copy's cargo carries the launch mode, but only at the schedule's next turn, which may be an hour off.

**Options.** None was measured, and only the last was built.

| Option | Verdict |
|---|---|
| In each snapshot's cargo | A stop makes no snapshot, so the news waits a whole interval |
| Each command posts a notice | Launch, stop, move, promotion and `vm` commands must each remember to |
| `Flock::save` restates a versioned bulletin | Chosen: the change and its notice are one transaction |

A bulletin travels in a call of its own, which has no say in where the flock lives. Jobs' letters and the
check of the standby's copy repeat it, for a standby that was restored or upgraded. While a job holds a
stopped flock, the last bulletin stands, so a flock whose home dies in a move still counts as running.

**Two wrong answers** came from an independent check. The bulletin listed stopped VMs, so a failover started one that had been
removed. It now lists those that run. And a notice is sent once, so a restored standby forgot launches and deletions. It now lists its copies to
each home. Taking a flock's absence there for a deletion was rejected, since a restored home lacks flocks too. A home keeps a small tombstone for good instead.

**Left.** A guest that powers itself off still counts as running. Hosts do not record that in the catalog, and the call that they answer does not tell it
from a guest that died. Passing that on could leave off exactly the guests that a disaster killed first.
