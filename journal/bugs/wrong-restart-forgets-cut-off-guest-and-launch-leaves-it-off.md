# A restart forgets that a hooked guest was cut off

**Open.** Found by a tester of the fixes, a model. `show` calls the hung guest `serving`, and once it has been destroyed `launch` boots nothing.

**Cause.** By the code, only the agent's memory records [the fenced guest](wrong-hooked-guest-of-fenced-host-hangs-as-serving.md).

**Not tried.** A mark in the launch's folder.

**Test.** The case of this name, which is expected to fail.
