# A link node presented the certificate of its old address

Found by a tester, a model. The fix of `promise-rejoin-address-acts-at-once` caused it.

**How it showed.** After a repeated join and a restart, clients refused the node until it was restarted again.

**Cause.** The renewal at a node's start took the API's host from the catalog, and usually read it before the node had recorded the new one.

**Fix.** The renewal takes the host that the process serves.

**Test.** `cases/tenants/hang-link-node-presents-certificate-of-old-address.py`. At first it could miss the bug, by asking before the renewal. It now
waits for that, and covers a new role too.

**Cost.** None.
