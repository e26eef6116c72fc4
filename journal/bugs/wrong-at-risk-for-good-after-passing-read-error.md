# The site stayed at risk after a passing read error

Found by the tester "edges", a model. After a few seconds of EIO on all three owners, everything read well and `status` still said that no good copy was left.

**Cause.** The fix for `loss-passing-read-error-deletes-every-copy` kept the copies, but nothing told repair when they read again. Its case restarted the nodes, which hid that.

**Fix.** The store's own thread retries such copies every 10 s, and a node stops reporting a chunk as lost once it holds it again.

**Test.** `cases/storage/wrong-at-risk-for-good-after-passing-read-error.py`.

**Cost.** Up to three failing reads every 10 s on a disk with copies that nothing can replace.
