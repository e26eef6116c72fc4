# `restore --before` took a guess about a failover of 0.8.0 for a fact

**Found by** a tester (a model) of upgrades.

**How it showed.** It put back Monday where Tuesday was right, and said that a promotion had overruled Tuesday.

**Cause.** Our fix for [the opposite mistake](wrong-restore-before-takes-snapshot-that-last-release-overruled.md) places an unrecorded fork at the last copied snapshot that survives. The promoted one had been deleted.

**Fix.** 0.8.0 stored nothing that tells the two histories apart. Where the choice rests on such a fork, the command names the snapshot in doubt and asks for a name.

**Test.** The case of this name.

**Cost.** One more step, only for times between a copy and a failover that 0.8.0 made.
