# Changing a flock's priority deleted its history

**Found by** a tester (a model).

**Cause.** `protect` replaced the whole schedule, and rules that were left out went back to their defaults.

**Fix.** It changes only what is given, and asks before it deletes. See [Repeating a command](../repeating-a-command.md).

**Test.** The case of this name.
