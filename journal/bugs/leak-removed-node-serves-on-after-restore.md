# Removing a node revoked the key that the backup knew

Found by the operator tester, a model. The node had joined again with a new key since the backup. It could not be
joined, and ran on after it was removed.

**Cause.** The restored enrolment named the old key.

**Fix.** Nodes report the revocations that they remember. An enrolment whose key is revoked gives way to the key of the
node that reports or joins under that name.

**Test.** `cases/catalog/leak-removed-node-serves-on-after-restore.py`.

**Cost.** None.
