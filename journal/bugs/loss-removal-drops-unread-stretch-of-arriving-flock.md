# A plain removal dropped part of an arriving flock

Found by a tester, a model. `node remove` took no `--force` for a node whose unread stretch had the only copy of what a lost source had sent.

**Cause and fix.** See [proof of absence](../proof-of-absence.md#what-a-tester-found).

**Test.** The case of this name.
