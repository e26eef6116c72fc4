# An evacuation's dry run was ready at a site that held its flocks back

A tester (a model) found it.

**Cause.** Only a move's offer looked at the wait after an outage.

**Fix.** The dry run of every move asks the same function. A site that has only just come back first gives its partners 3 s.

**Test.** The case of this name.
