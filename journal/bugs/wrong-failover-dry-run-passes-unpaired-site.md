# A failover's dry run passed an unpaired site

A tester (a model) found it while trying to break [the failover's rules](../failover-evidence.md).

**How it showed.** The dry run said `ready`, and the failover was refused.

**Cause.** The fix of `loss-failover-takes-unpaired-healthy-site-for-down` caused it. A dry run sets `even_if_up`, which skipped the new check.

**Fix.** The dry run makes that check before it sets the option.

**Test.** The case of this name.

**Cost.** None.
