# A restore under a slow clock let `gc` delete what a moved flock had yet to fetch

Found by a tester, a model. The restoring machine's clock was two minutes slow. The `confirm` job for the other site ended
at once, and the first `gc` freed the data of a flock that was still arriving there.

**Cause.** The other site was asked only about jobs that were created before the restore, by two machines' clocks.

**Fix.** It lists every job that has yet to fetch something, in the new call `flock.unfetched.v1`. The restored site waits
for each that it is not running, and for each that its backup had, since that may have gone on to a later round.

**Test.** `cases/storage/loss-gc-after-restore-with-slow-clock-collects-move.py`.

**Not taken.** Refusing the restore. A backup holds no time that can be trusted, and one job from a clock that was ahead
would make it useless. A clock is refused only if it is behind the backup's last restore, where numbers could repeat.

**Cost.** None.
