# A guest could send from another project's MAC address

Known since networks were built, and shown by a tester, a model: the bridge learnt the other project's address at the guest's port.

**Cause.** The prefix was checked only where a card is defined.

**Fix.** Each tap gets a filter before QEMU has it, at a boot and at a live arrival. [The design](../confined-guests.md#addresses) has the options.

**Tests.** The case of this name, `leak-running-guest-keeps-addresses-it-has-lost`, `leak-libvirt-guest-reaches-other-guests`, and `scripts/check-bridge.sh` for a node that is not root.

**Cost.** The service has `CAP_NET_ADMIN`, and hosts need `tc`. A guest of a project with a prefix cannot use an address outside it, such as VRRP's.
