# Rules that 0.9.0 narrowed pruned a former standby after a move

**Found by** the tester of the operator's tools (a model), in 0.10.0. All 8 snapshots went.

**Cause.** The site had stored the rules under 0.9.0, with nothing spared.

**Fix.** That of [the same bug, found by reading](loss-move-prunes-by-rules-that-last-release-narrowed.md).

**Test.** The case of this name.
