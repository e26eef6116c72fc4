# A libvirt guest can dial the monitor of a domain that is starting

**Open.** Found by the model that closed the monitors of running domains. It takes a guest that has broken out of QEMU, on a host with the QEMU hook.
[Confined guests](../confined-guests.md#under-libvirt) has the cause, and what a fix needs.

**Test.** The case of this name, expected to fail.
