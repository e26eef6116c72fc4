# A schedule pruned the standby's copies of work that a restore had lost

Found by the leads tester, a model. The schedule went on with the older state, and twelve intervals later no site had
the later work.

**Cause.** Pruning went by age alone.

**Fix.** A confirmed flock's plan is set anew under its new term, so the standby takes it. Until the first `gc` the plan
spares the snapshots of earlier terms, at both sites.

**Test.** `cases/moves/loss-schedule-prunes-newer-copies-after-restore.py`.

**Not taken.** Pausing schedules until `gc`, which would have left new work unprotected.

**Cost.** An optional field in the plan, and those snapshots' space until `gc`. The standby's newest copy is of the
restored state.
