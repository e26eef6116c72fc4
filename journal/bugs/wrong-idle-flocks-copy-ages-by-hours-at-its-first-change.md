# An idle flock's copy aged by hours at its first change

**Found by** the tester of standby copies (a model). The home's age of one copy jumped by the whole idle time.

**Cause.** The schedule had room for one snapshot's time, and gave it to a snapshot that had not been copied.

**Fix.** [Each snapshot has its own](../one-end-for-a-turn.md).

**Test.** The case of this name.
