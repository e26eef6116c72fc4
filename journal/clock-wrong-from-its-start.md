# A clock that is wrong from its start

[Doubtful dates](doubtful-dates.md) catches a clock that is set, and dates that are out of order. A node that starts 23 hours behind, a day after its last snapshot, does neither. That entry called it unfixable, because an exact count of kept snapshots was promised too. The count gives way.

## Keep rules

| Option | Outcome |
|---|---|
| Link runs by the kernel's boot clock | Reasoned: it spares a process's restart, but a wrong clock mostly comes with a reboot |
| Ask the partner for the time | Reasoned: a lone site has none, and a cut link must not stop snapshots |
| **Only a snapshot of the same process displaces another** | Chosen |

It costs one snapshot for each restart of the link node that dates snapshots, for as long as the longest rule keeps that period. A move to another site counts as a restart. The quota already admits snapshots that pruning held back.
**Missed at first:** an import was dated by whichever link node took it, so with no restart at all its snapshot stayed beside the day's newest. A cluster test showed that, and imports now ask the site's clock. The snapshots of copies and moves are still dated by their runner, so a period can keep one of those for each link node.
A property test runs 1,500 histories with clocks that come up behind. No rightly dated snapshot that is owed may go.

## `restore --before`

Every request with an id carries the client's time, taken before it was sent. So if that is ahead of the node's, the node is at least that far behind the client, whatever the delay.

| Option | Outcome |
|---|---|
| Compare only during the restore | Misses a node that has since restarted with a right clock |
| Store the client's time in each label | Misses scheduled snapshots, and has to pass through every job |
| One record for the site | Any customer's laptop could then spoil every project's restores |
| **One record for each project, of the worst lag of each process** | Chosen. While the clocks agree within 2 s it costs no I/O |

Dates by such a clock count as that much later. The restore passes over them and says so, as for other doubtful dates. The record is never cleared, since a client on the same wrong machine would agree with it. So a client that is far ahead makes its own project's `--before` choose older snapshots, until that node restarts. They can still be restored by name.

**What stays.** If no client with a right clock made a request while the process ran, nothing knows.
