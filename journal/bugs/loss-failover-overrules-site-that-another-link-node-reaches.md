# A failover overruled a site that another link node reached

A tester (a model) found it while trying to break [the failover's rules](../failover-evidence.md).

**How it showed.** One of west's two link nodes lost its route just before the command, and healthy east was fenced.

**Cause.** The first fix assumed that calls go round a node with no route. They do, but only after longer than the 8 s that a site has to answer.

**Fix.** The question goes through every link node at once.

**Test.** The case of this name.

**Cost.** Two calls a second for each link node, during a failover.
