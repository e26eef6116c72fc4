# `gc` reported a loss when nodes were only down

Found by a tester, a model.

**How it showed.** A chunk's two copies were on nodes that were down. `gc` said that it was on no node, and `status` that chunks may have been lost.

**Cause.** A chunk counted as lost if the owners that took part in the cycle lacked it.

**Fix.** That of [`wrong-gc-reports-loss-on-full-disks`](wrong-gc-reports-loss-on-full-disks.md): every owner must have looked. The case stayed
marked as open by mistake.

**Test.** `cases/storage/wrong-gc-reports-loss-while-nodes-are-down.py`, which shows the bug on 0.6.0 in 3 runs of 3.

**Cost.** None.
