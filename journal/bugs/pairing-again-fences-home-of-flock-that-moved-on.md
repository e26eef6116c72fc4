# Pairing again must fence a home whose flock has since moved on

Here the site that promoted the flock has no copy left.

**Cause and fix.** This is a further case for [the entry that has both](loss-paired-again-after-failover-both-sites-write.md).

**Test.** [The case of this name](../../cases/homes/pairing-again-fences-home-of-flock-that-moved-on.py).
