# A source's link node that was cut off from its own site stalled guests' reads

Found by the tester "history", a model. The node answered probes and could read nothing, and every retry chose it again.

**Cause.** A refusal did not count against a node, and probes said that it was well.

**Fix.** As for [the destination's](hang-link-node-cut-from-own-site.md).

**Test.** `cases/moves/hang-source-link-node-cut-from-own-site.py`. Its slowest read took 2.2 s in one run.

**Cost.** As there.
