# `status` said `ok` with a partner cut off

**Cause.** Only an open job asked the other site anything.

**Fix.** `status` probes each partner. [The journal](../true-reports.md) has the options.

**Test.** The case of this name.
