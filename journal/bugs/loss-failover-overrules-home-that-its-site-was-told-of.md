# A failover overruled a home that its site had been told of

**Found by** a tester (a model) of how copies converge.

**How it showed.** In a chain of three sites, the flock had moved from the middle to one end. A failover at the other end made a second writer, and later fenced the first.

**Cause.** A copy [takes no term](../standby.md#copies-converge) of a home that its site is not paired with, and the failover went by the term alone.

**Fix.** It also reads the term of the copy's bulletin, and skips the flock.

**Test.** The case of this name.

**Cost.** If that home is lost too, the flock needs `promote --force`.
