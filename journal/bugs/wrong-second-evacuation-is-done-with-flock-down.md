# A second evacuation was done with a flock down

The model that fixed `wrong-second-run-is-done-with-flock-down` found it by looking for the same mistake.

**How it showed.** A flock that had moved and not started was missing from the next evacuation, and a failback brought it home stopped.

**Cause.** Nothing told it from a flock that someone had stopped.

**Fix.** Both start the VMs that are owed a launch. See [what is owed](../what-is-owed.md).

**Test.** The case of this name.

**Cost.** None.
