# A failover passed over a whole copy whose wave waited for others

**Found by** a model that read the code.

**Cause.** A wave lists its copies together, and waits up to 40 s while most are still crossing. A failover with `--even-if-up` could end only the wait after that, and so took the snapshot before.

**Fix.** It ends both waits, in the waves that carry its flock. What is whole is listed, and the rest go by jobs. Ending every wave from that home would have done so again for each flock of the plan.

**Test.** The case of this name. Without the fix it failed in both runs whose copies shared a wave, and with it passed in three of three.
