# `launch` started a second copy of a guest on a full host

**Cause.** A launch took every `starting` VM from a host that was near a limit. Another hypervisor's running guest is `starting` too, until a restarted agent serves its disks.

**Fix.** A host reports whether it knows that a VM has no guest, and only those are taken. Nor does an agent that lacks a descriptor to read a VM's state take it to have none.

**Test.** The case of this name, and a test in `state.rs`.
