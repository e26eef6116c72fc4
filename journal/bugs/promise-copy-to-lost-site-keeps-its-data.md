# A copy to a site that is lost for good keeps its data

What is left of [a find of the `newcomer` tester](promise-lost-site-keeps-space-and-jobs-for-ever.md), a model.

**How it shows.** A copy is under way when its destination is lost. It is cancelled and its flock deleted, and the source frees nothing.

**Cause.** The source pins what it has offered until the destination says that it needs no more.

**Why no rule can free it.** The source sees the same whether the destination is destroyed, or is cut off with a clone running on
the snapshot. That clone may have been launched after the last report, and its flushed writes are useless without the pinned data. So
neither a time limit nor "no clone was reported" is safe. A lease would be, if the destination refused clones without one, but the
manual promises clones of an arriving snapshot with the link cut. Only an operator can know.

**Fix.** `site unpair --force` is that word.

**Tests.** The case of this name, which now gives it, and `promise-lost-site-can-be-retired`.
