# A journal stayed in one rack after two more were added

Found by a tester (a model) of a running site. `status` was ok, and the loss of the first rack took flushed writes.

**Cause.** A segment with three copies was never placed again.

**Fix.** That of [the same loss after a rack's restart](loss-journal-stays-in-two-racks-after-a-racks-restart.md).

**Test.** [The case](../../cases/disks/loss-journal-stays-in-one-rack-after-racks-are-added.py).
