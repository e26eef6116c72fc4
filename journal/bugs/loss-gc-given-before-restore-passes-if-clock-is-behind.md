# A `gc` from before a restore passed if a clock was behind

A tester (a model) found it while trying to break the fix of `loss-gc-given-before-restore-ends-its-reprieve`.

**How it showed.** A `gc` waited through a restore, and the link node that then answered had its clock 30 s behind. It swept a newer backup's data.

**Cause.** The command compares its own wait with the restore's age, which was the difference of two nodes' dates. A negative one counted as unknown, and passed.
A clock that is ahead would have passed too.

**Fix.** `collect/src/restore_age.rs` uses no date. A restore records its machine's boot id and uptime, and that machine says how much has passed.
If it cannot, the age is the time for which the answering node has known of the restore. Neither can be too long.

**Rejected.** Counting a negative age as zero refuses every `gc` after a restore under a clock that was far ahead. The second measure alone refuses a `gc` that is
given after the restore but before the site is up, as a script does.

**Cost.** If the restore's machine has rebooted, a `gc` that waits for the site to come up is refused, and must be given again.

**Test.** The case of this name.
