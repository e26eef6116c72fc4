# `show` said to destroy a sound guest

Found by a tester of the fixes, a model. The advice for [a fenced guest](wrong-hooked-guest-of-fenced-host-hangs-as-serving.md) stayed on its successor while any client from before the fence was connected.

**Cause.** The agent counted every such client as the guest.

**Fix.** The advice ends once [a client acts as the guest would](../fenced-guests.md).

**Test.** The case of this name.

**Cost.** If the hung hypervisor is no QEMU, a second client that writes ends the advice too soon.
