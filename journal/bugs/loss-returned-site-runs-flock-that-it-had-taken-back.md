# A returned site ran a flock that it had taken back

A tester (a model) found it. East took a flock back from a dead west, was lost and failed over itself, and ran the flock again on its return.

**Cause.** A promotion that nobody had heard of did not wait for the site that it was taken from. But that site may never have known that it was the home.

**Fix.** The exemption is gone. See [the gate](../one-gate.md).

**Cost.** A standby that restarts while the lost site is still away needs `site resume --force` before it starts such flocks.

**Test.** The case of this name.
