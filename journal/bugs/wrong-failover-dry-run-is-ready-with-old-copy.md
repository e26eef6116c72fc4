# A failover's dry run called an ageing copy ready

A model found it, by repeating `protect` without the standby.

**Cause.** Only a schedule that named this site could make a copy late, and no age was shown.

**Fix.** Every row has `age_s`. A copy that no schedule renews gets a note, and is late after five minutes. See [accounting for every flock](../every-flock.md).

**Test.** The case of this name.
