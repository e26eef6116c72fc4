# A link node without a route stalled the jobs that it ran

Found by the tester "link", a model. One of three link nodes lost its route to the other site. Its jobs showed that site
as unreachable for as long as that lasted.

**Cause.** A link node relayed its letters through itself, whatever came of it.

**Fix.** After a failure the caller asks the node whether it reaches the site (`link.reaches.v1`). If it does not and
another does, it is passed over until that changes. See [link paths](../link-paths.md).

**Test.** `cases/moves/hang-link-node-loses-its-route-to-the-destination.py`, which needs a firewall.

**Cost.** A new call within the site. The first letter after the fault still fails, so a command that sends only one,
such as a dry run, must be repeated.
