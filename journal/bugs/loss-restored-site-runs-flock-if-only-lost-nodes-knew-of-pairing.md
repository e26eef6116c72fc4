# A restored site runs a flock that has left, if only lost nodes knew of the pairing

Open, with no fix possible. It was known in 0.8.0 (K7).

**How it shows.** Node c of three is off. The others pair the site with west, move a flock there, and are lost. The site is restored on c, and launches the flock.

**Why it stays.** Take a second history, in which the other two are lost just as c goes off. Node c's folder and the backup are the same in both, and west need not be in reach. In the second the manual promises that the flock is confirmed.

| Option, unbuilt | Why it lost |
|---|---|
| Ask for `promote --force` after every restore that needed `--lost` | It breaks that promise, and the operator knows no more than before |
| Have every storage node store a pairing before it counts | One node that is down would stop `site pair`, which is what a disaster needs. A restore on a host or a new machine would still miss it |

**Test.** The case of this name, which is expected to fail. `site pair` fences the second writer, and keeps its writes.
