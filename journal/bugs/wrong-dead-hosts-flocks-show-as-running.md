# A dead host's flocks showed as running

**Cause.** The state came from the record of the launch alone.

**Fix.** They are `unknown`, and `status` names them. [The journal](../true-reports.md) has the options.

**Test.** The case of this name.
