# The order of snapshots

`promote`, `prune` and `protection` all ask which snapshot is the newest. Until 0.6.0 that was the latest time, kept rising against the
snapshots that the site still had. It gave the wrong answer after a clock step, and whenever a fenced home went on making snapshots.

A label now has the term in which it was made, and snapshots sort by that first. Within a term only one site makes them, and it keeps the
order rising against every snapshot that it has listed, deleted or not. The order is still stored as a time, so earlier labels need no migration.
They have no term, and are compared by order alone. A snapshot of fenced writes takes the last term before the one that fenced it.

| Option | Why it lost |
|---|---|
| A counter in place of the time | Two homes count from the same snapshot, so it needs the term anyway, and old labels would need numbering at both sites alike |
| Only the count of promotions | Two sites that are promoted at once have the same count |
| Recording where a promotion forked, so that `protection` can name the promoted snapshot | The standby would have to be told the fork too. Naming nothing until the new home's first copy is never wrong |
