# A host does not keep projects' guests wholly apart

Open, and stated in the manual, under [networks](../../docs/networks.md#who-may-use-a-network) and [libvirt](../../docs/libvirt.md#access). A model listed it from those pages.

**How it shows.** Two projects share a network, each with its own MAC prefix. A guest's root user gives its card an address in the other's prefix.
The bridge then learns that address at the guest's port.

Two more gaps follow from the set-up for libvirt. They were not tried, since they need a guest that has broken out of QEMU, and AppArmor.

| Gap | Cause | What would close it |
|---|---|---|
| A guest sends from any address | The prefix is checked when a card is defined. The bridge helper attaches a port with no filter | A privileged helper that sets a filter for each port, and a way to exempt guests that route or bridge |
| Under libvirt every QEMU may open all of its host's disk sockets, and with the QEMU hook all monitors | They run as one user, and one AppArmor rule covers the run folder | A user or an AppArmor rule for each domain |
| With the hooks, the user `flockshift` is as good as root | Whoever may define a domain may give it any of the host's files | A broker that defines only approved domains |

**Why it stays.** Each needs a new privileged part on every host. A filter would also cut off guests that use further addresses today.
Give projects that distrust each other separate bridges.

**Test.** The case of this name shows the first gap.
