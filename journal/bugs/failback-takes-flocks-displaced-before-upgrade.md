# A failback after the upgrade must find what 0.8.0 displaced

It guards the reading of 0.8.0's records, and caught a first reader that refused the `null` which a bulletin stores.

**Cause and fix.** This is a further case for [the entry that has both](wrong-failback-leaves-flock-evacuated-twice.md).

**Test.** [The case of this name](../../cases/homes/failback-takes-flocks-displaced-before-upgrade.py).
