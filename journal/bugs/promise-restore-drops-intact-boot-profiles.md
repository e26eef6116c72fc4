# A restore dropped boot profiles that were whole

Found by the tester "recovery", a model.

**How it showed.** After a backup from before the site grew was restored, about half of the profiles were gone for good.

**Cause.** The fix for lost profiles caused it. A survey ran before the newer nodes had joined again, and dropped each profile
that it could not find.

**Fix.** No profile is dropped between a restore and the first `gc`. A missing one counted as damage until then, [which misled](wrong-restore-tells-operator-to-remove-a-sound-flock.md).

**Test.** `cases/guests/promise-restore-drops-intact-boot-profiles.py`.

**Cost.** In that time a profile that is really lost keeps its flock from moving.
