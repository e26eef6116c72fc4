# A rebuilt site obeyed a revoked admin

**Found by** a tester (a model) of the operator's tools. After `site init --backup`, a token that was revoked since the backup made another admin.

**Cause.** The restore read revocations only from its own folder, which was new.

**Fix and cost.** It [asks every node that it has fenced](../what-nodes-remember.md), also for withdrawn grants, ended pairings and removed nodes' keys.

**Test.** The case of this name.
