# A libvirt guest could dial the monitor of a domain that was starting

Found by the model that closed the monitors of running domains. It took a guest that had broken out of QEMU, on a host with the QEMU hook.

**Cause.** All of libvirt's QEMUs are one user, so whatever one can listen at, another can dial. The socket for an arriving guest's memory had the same fault.

**Fix.** The packaged hook has the monitor dial the agent, which takes it only from the domain's own process. QEMU still listens at the old path, with nothing behind it, so
a guest is known to be gone as before. The agent takes whichever comes first, a greeting there or a call, and so older hooks and running guests need no mark. Memory goes by a descriptor.

| Option, not built | Why it lost |
|---|---|
| A group for each domain, and an ACL on the folder | libvirt refuses to give a shared file, such as a kernel, two owners |
| A socket with no permissions | Its owner, and so any QEMU, can change them |
| A secret name | It is on QEMU's command line |
| A socket that libvirt makes | It needs a device, which would change running guests' machines |
| A wrapper that hands QEMU a listening socket | AppArmor's profile would not run it |

**What is left.** An intruder can still delete or replace the idle socket while a domain starts, which fails or stalls that start. `reconnect-ms`, which the hook gives from QEMU 10.1, was not run under such a release.

**Test.** The case of this name. It used to ask whether a connection succeeds, and now whether anything answers, at either socket.

**Cost.** QEMU dials once a second, so a start, and a restarted agent's first word with a guest, take up to a second longer.
