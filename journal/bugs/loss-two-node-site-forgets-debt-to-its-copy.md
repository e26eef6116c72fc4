# A lone voter forgot what it owed its copy

**Found by** a model that read the code. The second node of two died during a snapshot's commit, and the first restarted. A repeat of the command found the snapshot and called it saved, though only the first had it.

**Cause.** The debt was a number in memory.

**Fix.** It is [a record](loss-two-node-site-confirms-snapshot-before-its-copy.md). Owing the whole log at each start would have needed none, but then the first node could never start without the second.

**Test.** The case of this name.
