# A flock in waves never outran the link

**Found by** the tester of standby copies (a model). Its copies were late for a minute, and `status` never said why.

**Cause.** Only a job judged its copy's pace.

**Fix.** A wave [judges each of its copies](../one-end-for-a-turn.md#one-function) with the job's allowance and meter.

**Cost.** A wave that pulls for over a second asks the link nodes for their counts, once a second at most.

**Test.** The case of this name.
