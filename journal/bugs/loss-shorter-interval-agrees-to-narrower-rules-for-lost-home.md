# A shorter interval agreed to narrower rules for a lost home

**Found by** the tester of standby copies (a model). After a failover and `--every 2s`, the old home came back and pruned all 10 of its snapshots.

**Cause.** A shorter interval marked the standby as having agreed to the whole rule. The home took it to have the present keep rules, and counted nothing.

**Fix.** A plan [says what was agreed](../narrower-rules.md#an-agreement-says-what-was-agreed), and each site checks that against the rules that it really has. A standby that the home believes to be new had the same gap.

**Cost.** The plan's format changes. An agreement that a standby has not heard by the upgrade is dropped, so it keeps more.

**Test.** The case of this name.
