# A fold did not make up for those that gave way

**Found by** crowded runs of `scattered_writes_read_back_wherever_folds_fall`: 1 of 5 in a study by a model, and 1 of 24 with twelve at a time on four cores. Both had replaced exactly 191 leaves, where over 250 must be.

**Cause.** A fold in the background pushes down half as many changes again as it adds itself, and at least 6,144. One that has given way to a cut finds no writes left, and pushes none.
When all had given way, the last fold's 6,144 changes covered 191 leaves. So a disk that is cut often fell behind with its upkeep for good, though it read the right bytes.

**Fix.** The next fold in the background that has writes of its own also counts those that cuts have folded since the last. When it is due is unchanged.
[An earlier try](../rare-test-failures-of-jobs.md) changed that too, and failed more often.

**Test.** That test, unchanged, [in crowded runs](../steady-ci.md).

**Cost.** That fold is longer, up to its old limit of 512 leaves and one for each eight new blocks. It was not timed.

<!-- area: disks -->
