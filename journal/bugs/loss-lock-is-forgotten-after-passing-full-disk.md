# A lock was forgotten after a passing full disk

**Found by** a tester (a model) of the API, projects and locks. A lock and a revocation made while `--dir` was full were gone after a restore.

**Cause.** Seven loops each logged a failed write, and waited for the next change. And the commands were confirmed before any node had written.

**Fix.** One loop, which tries again each second while `status` names the node. [The rest](../what-nodes-remember.md) covers a folder that stays full.

**Tests.** The case of this name, and `loss-lock-dies-with-the-catalog-that-confirmed-it`.
