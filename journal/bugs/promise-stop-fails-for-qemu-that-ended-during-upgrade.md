# `stop` fails once for a QEMU that ended during the upgrade from 0.6.0

**Open.** Suspected by a model. A start hook's QEMU ends after the last agent of 0.6.0 has hung up on it, and before the new one serves its disks. `stop` fails at `--timeout`.

**Cause.** 0.6.0 recorded only that some client was connected. The new agent finds no QEMU that names the socket, and so expects [a hypervisor that it cannot identify](promise-stop-fails-for-hypervisor-that-ended-unseen.md).

**Why it stays.** The launch's folder is the same if the client is no QEMU, or is behind a relay, and still runs. Going on would [lose that guest's cache](loss-slow-hooked-guest-is-fenced-after-upgrade.md).

**Test.** The case of this name, which is expected to fail.
