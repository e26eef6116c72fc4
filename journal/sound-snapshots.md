# Sound snapshots

`prune`, schedules, `promote`, `restore --before` and the age of a copy each had their own idea of a usable snapshot. Testers found a different gap in each.

**Chosen.** `Flock::graded` gives each snapshot one `Fitness`, and all of them ask it. Every deletion by a keep rule goes through `Pruning`. The rules run over the sound snapshots alone to decide on those, and over all to decide on the rest.

A promotion records a `Fork`: the snapshot that it went on from, and when. Terms alone cannot say which of an old home's snapshots were left out, and the first snapshot of the new term may be pruned or never copied.

| Option that lost | Why |
|---|---|
| Stop cutting a damaged flock | Its other disks and blocks still deserve snapshots |
| Never prune an unsound snapshot | A schedule would reach 4,096 and stop |
| Never promote an overruled snapshot | If the promoted one has been pruned, any older one loses more of the real work |
| Mark a hand-over's snapshot as precious | Operators are told to look for `fenced-…`, and a second entry shares all its chunks |

Preferring a whole snapshot to a later one with holes can go far back, if a salvaged flock has run for long. So the promotion says so, and keeps the later one as `before-promote-…`.
