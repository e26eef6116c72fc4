# A restore on a returned voter dropped its log unsaved

A tester (a model) found it. The only log with a confirmed flock was replaced, and nothing named that flock.

**Cause.** The commands saved only the best log of the site. A running voter saves its own before it takes a restored catalog, and they skipped that.

**Fix.** `Keeper::take_next`, which `site restore`, `site recover` and `site init --backup` all end in, calls the same function as the running voter.

**Cost.** Those commands read the old and the new catalog once more.

**Test.** The case of this name.
