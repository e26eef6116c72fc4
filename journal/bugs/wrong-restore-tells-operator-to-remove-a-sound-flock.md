# After a restore, `status` advised removing a sound flock

Found by a tester, a model. The flock had booted since the backup, so the backup's boot profile had been collected. The first `gc` failed too.

**Cause.** The fix of `promise-restore-drops-intact-boot-profiles` kept a missing profile until that `gc`, and counted it as damage.

**Fix.** Such a profile is recorded, but damages no snapshot or state, so `status` does not list it. `gc` looks for it once more and drops
it before the cycle. The advice for a damaged present state now includes `restore`.

**Test.** `cases/catalog/wrong-restore-tells-operator-to-remove-a-sound-flock.py`.

**Cost.** The first `gc` after a restore examines each damaged flock. Until then `copy` and `move` still refuse what has such a profile, and now say why.
