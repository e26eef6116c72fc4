# A `gc` from before a restore passes if a clock is behind

Open. A tester (a model) found it while trying to break the fix of `loss-gc-given-before-restore-ends-its-reprieve`.

**How it showed.** A `gc` waited through a restore, and the link node that then answered had its clock 30 s behind. It swept a newer backup's data.

**Cause.** The command compares its own wait with the restore's age. A negative age is reported as unknown, which lets it pass.

**Left to try.** Counting that as zero would refuse every `gc` after a restore under a clock that was far ahead. The age should come from a
monotonic clock: the time since the answering node first saw this epoch.

**Test.** The case of this name, which is expected to fail.
