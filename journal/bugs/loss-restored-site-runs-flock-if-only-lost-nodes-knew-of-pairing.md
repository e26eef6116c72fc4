# A restored site runs a flock that has left, if only lost nodes knew of the pairing

Open, with no fix possible. It was known in 0.8.0 (K7).

**How it shows.** Node c of three is off. The others pair the site with west, move a flock there, and are lost. The site is restored on c, and launches the flock.

**Why it stays.** Take a second history, in which the other two are lost just as c goes off. Node c's folder and the backup are the same in both, and west need not be in reach. In the second the manual promises that the flock is confirmed.

| Option, unbuilt | Why it lost |
|---|---|
| Ask for `promote --force` after every restore that needed `--lost` | It breaks that promise, and the operator knows no more than before |
| Have every storage node store a pairing before it counts | One node that is down would stop `site pair`, which is what a disaster needs. A restore on a host or a new machine would still miss it |

**Test.** The case of this name, which is expected to fail. `site pair` fences the second writer, and keeps its writes.

## Review

By a model that did not write the above. It read the code and the promises, and built none of these options.

The two histories are indeed the same to c. But a safe rule exists, and is small: a restore knows when the lost nodes may have known more (`lost_witnesses`), and could then leave every flock waiting, as it does when no node has kept its folder.
So this is a conflict of two promises, and "no fix" means none that keeps both.

That rule stays out. A restore needs all storage nodes of a site that has up to three, so there the loss of any one would set it off. The manual promises that the flocks are then confirmed and launch.
The operator would have to `promote --force` each, which goes back to a snapshot, and which makes the same second writer if the pairing has slipped their mind.

West cannot close it by calling east, since it may be cut off. An operator who remembers the pairing closes it with `site pair` before launching anything.
