# An agent forgot that a guest had powered off

Found by a model that read the code. The record was only in the run folder, which may be full, and which a reboot empties. The guest then booted with no `launch`, and did its work again.

**Fix.** The host also writes the boot that has ended into the VM's assignment. That is read at every start anyway, and goes with the launch, so it needs no read or deletion of its own.

A first design recorded every end. Two must not outlive the host's reboot: a QEMU that died, since the host's shutdown kills them, and a hooked guest's power-off, since `libvirt-guests` asks for one.
The first is not recorded, and the second holds only within that boot of the host.

**What is left.** An agent that can write neither its folder nor the catalog, and then dies.

**Test.** The case of this name, and `the_catalog_keeps_a_power_off_until_the_next_launch`.
