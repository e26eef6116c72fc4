# A libvirt guest on a network of Open vSwitch did not boot

Found by a tester, a model, in [the fix that filters libvirt's cards](../confined-guests.md#under-libvirt). No release has it.

**Cause.** The start hook spared a card that has a `<virtualport>`, but that is usually the network's. libvirt refuses a filter there.

**Fix.** The hook asks libvirt about its networks, and gives no filter on one that has a virtual port or no bridge, as with macvtap and SR-IOV.

**Test.** The case of this name, with a stand-in for `ovs-vsctl`. macvtap and SR-IOV were not run.

**Cost.** Such cards can send from any address, unless the switch prevents it.
