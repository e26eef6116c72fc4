# A copy stayed `cancelled` at its source and `done` at its destination

Found by the `link` tester, a model.

**How it showed.** With the link cut, `job cancel` succeeded for a copy on which a clone depended. The copy finished after healing, and the sites disagreed for good.

**Cause.** A job kept its first outcome.

**First fix, since undone.** The source took the destination's `done` over its own giving up, which [changed a reported outcome](wrong-cancel-undone.md).

**Fix.** The destination ends the job as its source has. Refusing the cancel on an old report of a clone was rejected: with the destination lost, the job could then never be ended.

**Test.** `cases/moves/wrong-cancel-undone.py`.

<!-- area: moves -->
