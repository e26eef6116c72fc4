# `{"off": false}` ends a schedule

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. A request that gives nothing ends the schedule, and a false flag cannot be told from an absent one.

**What to try.** Make the flags optional.
