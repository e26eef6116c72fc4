# The home reported a copy that its restored standby no longer had

Found by a tester, a model. The standby was restored from a backup older than the copy, or founded anew and paired with
`--replace`. The home went on naming the copy, raised no alert, and sent nothing until the next interval.

**Cause.** The home unmarked a copy only on a notice of its deletion. A site cannot give notice of what it has forgotten.

**Fix.** Every 10 s the home asks whether the standby has the newest copy whole (`protect/stock.rs`). If not, the answer
lists those that it has. The home unmarks the rest, and the schedule sends its newest snapshot again at once. A standby
with a notice on its way leaves the matter to that, so an `rm` there is still not undone before the next interval.

**Test.** `cases/homes/wrong-protection-names-copy-that-restored-standby-lost.py`, also with `--replace`.

**Not taken.** Unmarking everything on news of a restore or a new pairing. That takes two triggers, each of which must act
once, and it forgets true copies that later ones are coded against.

**Cost.** One small call every 10 s for each protected flock. The old answer can stand for that long.
