# A restored source vouches for a late hand-over

**Cause.** Both sites resumed the move in their backups, so a hand-over from before the restores passed for a new one.

**Fix.** Letters name both epochs, and a restore severs its moves. See [the census](../census.md).

**Test.** The case of this name, which is a race.
