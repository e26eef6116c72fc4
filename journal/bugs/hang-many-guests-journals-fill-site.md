# Forty guests' short journals filled a nearly empty site

That bug's own case passed on 0.8.0 on a busy machine. This one failed there.

**Cause and fix.** This is a further case for [the entry that has both](hang-folded-journals-fill-site-for-good.md).

**Test.** [The case of this name](../../cases/disks/hang-many-guests-journals-fill-site.py).
