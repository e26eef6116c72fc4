# A failover let a move to the lost site go on

It is the [previous kind](wrong-failover-leaves-out-flock-handed-to-lost-site-meanwhile.md), with a guest that shuts down after the failover has ended.

**Cause.** A flock that still lived here was of no concern to a failover.

**Fix.** It calls such a move off, waits until the flock runs on, and names it.

**Test.** The case of this name.
