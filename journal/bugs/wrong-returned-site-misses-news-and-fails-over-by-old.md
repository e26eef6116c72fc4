# A returning site missed how its flocks ran at their new home

**Found by** a tester (a model) of plans and protection.

**How it showed.** A failover back started exactly the flocks that had been stopped.

**Cause.** The bulletin came before the term that fenced the site. A live home ignores bulletins, but the call succeeded, so it was not sent again.

**Fix.** [Copies converge](../standby.md#copies-converge): both come in one letter, and the term is taken in first. A site that learns a term in another way asks that home.

**Test.** The case of this name.

**Cost.** None.
