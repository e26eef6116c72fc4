# A site whose clock stood still counted no outage

A tester (a model) found it. East came back behind a cut link with the time at which it had stopped, and ran a flock that had been failed over.

**Cause.** A link node that had just started, and every host, judged the gap by the date.

**Fix.** The pulse has no date. See [the gate](../one-gate.md).

**Test.** The case of this name.
