# A failover's dry run ignored a silent third site

A tester (a model) found it while trying to break [the failover's rules](../failover-evidence.md).

**How it showed.** The dry run passed, and the failover failed each flock.

**Cause.** The fix of `loss-failover-overrules-silent-third-site` caused it, by adding a check to the real run alone.

**Fix.** Both call `rule_out` for each silent site.

**Test.** The case of this name.

**Cost.** A dry run waits up to 8 s for a third site.
