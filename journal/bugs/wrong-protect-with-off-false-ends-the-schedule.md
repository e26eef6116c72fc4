# `{"off": false}` ended a schedule

**Found by** a tester (a model).

**Cause.** A request that gives nothing ends the schedule, and a false flag could not be told from an absent one.

**Fix.** The flags are optional. Only `off`, or a request with no field but its id, as 0.9.0's clients send, ends a schedule.

**Test.** The case of this name.
