# A standby whose clock was behind called a new copy late

Suspected by a model that read [the fix for clocks that were ahead](hang-schedule-refused-after-clocks-are-corrected.md), which caused it. With its clock five hours behind, the standby
exported an age of 17,998 s for a new copy, and 14,398 s an hour later. `FlockshiftProtectionLate` goes by that figure.

**Cause.** A copy that is dated over a minute ahead has no age, and the metric fell back on the schedule's.

**Fix.** A site records when such a copy arrived, and exports the time since. `age_s` stays null, since it promises that the copy is no older, and the time on the way is unknown.

**Test.** The case of this name.

**Cost.** An optional field in the schedule's record, written only while the clocks differ.
