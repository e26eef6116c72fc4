# An idle guest of a few GiB could not move live

Found by a tester, a model. The guest paused for all of `--max-pause`, and the move failed.

**Cause and fix.** Those of [the same guest's drain](promise-idle-guest-of-a-few-gib-pauses-and-cannot-be-drained.md).

**Test.** The case of this name, which failed 2 runs of 3 before. Its eight guests of 2 GiB now paused for 0.48 and 0.52 s at a load of about 50, and for 1.4 to 3.4 s at over 300.
