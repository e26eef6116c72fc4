# A restart forgot that a hooked guest was cut off

Found by a tester of the fixes, a model. `show` called the hung guest `serving`, and once it had been destroyed `launch` booted nothing.

**Cause.** A fence removed the launch's folder, so only the agent's memory recorded [the fenced guest](wrong-hooked-guest-of-fenced-host-hangs-as-serving.md).

**Fix.** The folder stays while the assignment does, with a mark, and with the tickets of the cut-off connections [set aside](../fenced-guests.md).

**Test.** The case of this name, and `a_cut_off_client_is_reported_across_a_restart_until_another_writes`.

**Cost.** A run folder that has no room for tickets gives no advice in `show`.
