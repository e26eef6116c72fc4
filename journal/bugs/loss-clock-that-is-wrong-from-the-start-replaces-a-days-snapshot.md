# A clock that was wrong from a node's start replaced a day's snapshot

**Found by** a tester (a model).

**Cause.** A day keeps its newest snapshot, and the records look the same as after a restart an hour later.

**Fix.** Only a snapshot dated by the same process takes another's place. See [A clock that is wrong from its start](../clock-wrong-from-its-start.md).

**Test.** The case of this name.
