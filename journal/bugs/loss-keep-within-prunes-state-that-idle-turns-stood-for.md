# `--keep-within` pruned a state that skipped turns stood for

**Found by** the tester of standby copies (a model). Under `--keep-within 60s`, the only snapshot of a state went 48 s after the flock last had it.

**Cause.** The rule aged a snapshot from its making. Skipped turns were noted in the schedule, which the rule never read.

**Fix.** The rule ages it from [the last turn that it stood for](../one-end-for-a-turn.md).

**Test.** The case of this name.
