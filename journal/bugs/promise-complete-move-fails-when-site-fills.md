# A move with `--when complete` failed when its destination filled

Found by a tester, a model. The manual says that it stalls. 0.6.0 has it too.

**Cause.** A full site ended any job on which no VM depended yet.

**Fix.** Its rounds [wait for room](promise-move-stalled-on-full-site-floods-the-link.md) while the guests run.

**Not changed.** A move still fails, with the flock running at its source, if the site fills during its boot set, the head start of `--within`, or its last changes.
Waiting would hand the guests to a full site or keep them stopped.

**Test.** The case of this name.

**Cost.** The stalled move keeps what has arrived until it is cancelled.
