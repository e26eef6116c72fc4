# A machine that joined under a new name gave out a retired socket

Found by the tester `crashes`, a model. A host was removed by force and joined again under another name, with the same
run folder. The fenced QEMU on it reconnected and wrote into the next launch.

**Cause.** The record of a socket's use is keyed by the host's name, and the socket's path did not depend on the host.

**Fix.** A host that is new to a site gets a random salt, which names its VMs' first sockets. The unsalted socket counts
as retired. That also covers a machine that joins another site, or a site founded anew.

**What lost.** Keying the record without the host would not reach another site, and nodes of 0.6.0 would go on reading
the old keys during an upgrade.

**Test.** `a_machine_that_joins_afresh_gives_a_vm_none_of_its_former_sockets`, in the host crate.

**Cost.** A new table, `host_salt`. A VM's socket has a different name on each new host. Hosts that 0.6.0 knew keep
their names, so a machine that goes from one such name to another is not covered.
