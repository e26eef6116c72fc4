# A restored site refused a hand-over without asking a site that was paired after its backup

Noted as a limit of [the fix that asks other partners](promise-restored-site-refuses-hand-over-that-it-took.md), and shown by a tester, a model. The source and that third site both confirmed flushes.

**Cause.** The refusal asked only the backup's partners, though the nodes had reported another.

**Fix.** It needs [a confirmation's evidence](promise-restored-site-refuses-while-its-old-host-writes.md). The source's job names the site to pair.

**Test.** The case of this name, which also shows that the move ends once that is done.

**Cost.** A flock that never moved on runs nowhere until the sites are paired again, or it is promoted.
