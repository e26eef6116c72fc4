# Hooks inherited the node's capabilities

Found by a model while giving the service `CAP_KILL`. No release has it.

**Cause.** Ambient capabilities pass to every child. A hypervisor that a start hook ran itself had `CAP_NET_ADMIN`, and so did an unconfined QEMU.

**Fix.** The processes that start those clear them first. A hook's keeper retains its own, and so can now kill a child that has become another user.

**Test.** The case of this name.

**Cost.** None against 0.8.0, whose hooks had none.
