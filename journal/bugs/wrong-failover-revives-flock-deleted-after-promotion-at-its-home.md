# A failover revived a flock that its home had promoted and then deleted

A tester (a model) found it. The standby never heard of the deletion.

**Cause.** `rm` took the untold promotion back, and then announced nothing, though this site was also the home before it.

**Fix.** It announces the deletion under the earlier term. The promotion is still taken back: at a restored site the true home may be elsewhere, and must not be fenced for nobody.

**Test.** The case of this name.
