# A site that went down under 0.9.0 ran a flock that had been failed over

A tester (a model) found it. It returned upgraded, behind a cut link.

**Cause.** A missing pulse counted as no outage.

**Fix.** A link node that nobody vouches for counts an outage, whatever is stored. See [the gate](../one-gate.md).

**Test.** The case of this name.
