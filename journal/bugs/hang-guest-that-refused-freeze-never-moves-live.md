# A guest that refused to freeze could never move live

Found by the tester "lineage", a model. One snapshot failed because the guest's agent had the freeze commands blocked.
Every later drain and live move said that it was still frozen.

**Cause.** The fix of [the frozen guest](hang-frozen-after-live-move.md) caused it. The mark that a thaw is owed was
cleared only by a thaw that succeeded, and had become a bar to moving.

**Fix.** The mark is also cleared if the agent does not have the command, or says that the guest is thawed.

**Test.** `cases/guests/hang-guest-that-refused-freeze-never-moves-live.py`.

**Cost.** None. A guest whose agent dies during a freeze still cannot move live until that agent is back, since it may
be frozen.
