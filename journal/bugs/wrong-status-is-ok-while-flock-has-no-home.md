# `status` was ok while a flock had no home

A tester (a model) found it.

**Cause.** After the restore each site believed that the other had it, and nothing compared that with the other's inventory.

**Fix.** `status` asks a copy's home about it if no partner lists the flock, and names it if a restore has made that site forget it. The inventory alone would also name flocks that are in mid-move, or that an old release deleted. Only the site with the later term can tell, so the restored site's `status` does not name it. Its failback [asks](wrong-failback-is-done-over-flock-with-no-home.md).

**Test.** The case of this name.
