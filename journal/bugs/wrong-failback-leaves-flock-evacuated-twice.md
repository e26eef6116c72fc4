# A failback left a flock that was evacuated twice

A tester (a model) of plans and protection found it.

**How it showed.** The flock went east, west, north and back to west. The failback to east was `done` without it.

**Cause.** Only the last site was stored.

**Fix.** All are stored. See [what is owed](../what-is-owed.md).

**Wrong guess.** The first reader of the old form took only a name, but a bulletin stores `null`. `failback-takes-flocks-displaced-before-upgrade` caught that.

**Test.** The case of this name.

**Cost.** A field changes from a name to a list.
