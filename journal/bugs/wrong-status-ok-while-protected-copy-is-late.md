# `status` said `ok` while a protected copy was late

**Cause.** Copies that fail leave no stalled job.

**Fix.** Each schedule keeps a deadline, which `status` asks for. [The journal](../true-reports.md) has the options.

**Test.** The case of this name.
