# `stop` lost the order of `after` across a stopped VM

Found by a tester, a model. With web after app after db, and app stopped, db was shut down while web ran.

**Cause.** The order was worked out among the VMs at hand. So it was also lost in `launch --vm`, in the restart after a failed
`stop`, and after a host's reboot if the VM in between was on another host.

**Fix.** An assignment carries its VM's place in the whole flock's order. Jobs work that out afresh each time.

**What lost.** Storing each VM's `after` with all that it implies, which grows with the square of a chain's length.

**Test.** `cases/guests/promise-stop-order-lost-across-stopped-vm.py`.

**Cost.** An optional field. A rebooted host has only the direct order for VMs that 0.6.0 launched.
