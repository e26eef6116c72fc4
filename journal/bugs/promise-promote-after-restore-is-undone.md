# A promotion at a restored site lost to an earlier one

Found by the operator tester, a model. The other site had been promoted after the backup. When it returned, it fenced
the flock that the operator had just promoted.

**Cause.** The count of promotions went on from the backup's.

**Fix.** At a restored site it starts from the restore's floor, as every other counter does.

**Test.** `cases/homes/promise-promote-after-restore-is-undone.py`.

**Cost.** A promotion elsewhere outranks that one only if its site has heard of it, or was restored later.
