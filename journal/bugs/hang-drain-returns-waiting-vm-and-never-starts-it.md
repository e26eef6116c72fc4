# A drain gave a waiting VM back to its host, and nobody started it

Found by a tester, a model, in [the fix for a new host that dies](promise-drain-stops-waiting-vm-whose-new-host-dies.md). The catalog's node restarted during the drain.

**Cause.** For a moment no host showed as up. The drain returned the VM, and left its start to an agent's restart that never came.

**Fix.** If the old host shows as down too, the drain first waits up to 20 s for the new one.

**Left.** If both stay away for longer, and the old one returns without restarting, the VM needs a `launch`.

**Test.** The case of this name.

**Cost.** That wait, with the flock's lock.
