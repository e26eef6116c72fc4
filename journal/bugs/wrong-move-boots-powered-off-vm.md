# A move booted a VM that had powered itself off

Found by the tester "connectors", a model. One guest of a running flock had run `poweroff`. After `move` it was running.
A live move refused the flock.

**Cause.** Only VMs that `stop --vm` had stopped travelled as off.

**Fix.** Before it halts the guests or sends their memory, a move records those that powered off unasked as stopped.

**Test.** `cases/guests/wrong-move-boots-powered-off-vm.py`.

**Cost.** Such a VM shows as `stopped` from then on, also if the move fails. If every guest is off, the flock is still
launched at the destination, as a stopped one is.
