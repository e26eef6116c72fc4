# A returned site ran a flock that a stranger had promoted

The simulation found it, and the manual listed it as a limit. North promoted a copy of a copy, and the only site between it and the home was lost.

**Cause.** A returning site asked only its partners, and giving the lost one up ended its wait.

**Fix.** It waits for each listed site that it was never paired with. See [the gate](../one-gate.md).

**Test.** The case of this name.
