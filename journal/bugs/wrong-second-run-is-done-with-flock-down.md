# A plan's second run was done with a flock down

A tester (a model) of plans and protection found it.

**How it showed.** `db` moved and did not start. The second run skipped it, started `web` after it, and was `done`.

**Cause.** Living at the destination counted as being up.

**Fix.** The destination stores the launch that is owed, and the second run has it made. See [what is owed](../what-is-owed.md).

**Test.** The case of this name.

**Cost.** A second run waits for the destination if a flock is not known to have started there.
