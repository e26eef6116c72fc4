# A failover took a flock that a third site had passed on

A tester (a model) found it while trying to break [the failover's rules](../failover-evidence.md).

**How it showed.** North had moved the flock to south and deleted its copy. It answered, and west promoted all the same.

**Cause.** A letter's answer has no term if the site no longer has the flock.

**Fix.** The failover then asks where the flock went, as a comparison of terms does.

**Test.** The case of this name.

**Cost.** One more round trip for each flock that a third site lacks.
