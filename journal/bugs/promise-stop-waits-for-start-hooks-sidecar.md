# `stop` waited for a monitor that had connected during the start hook

Found by a tester of the fixes, a model. After an agent's restart every `stop` failed, though the guest had dialled, written and ended.

**Cause.** [The rule that a running hypervisor is awaited](../absent-guests.md) caused this. It took the hook's last client for the hypervisor.

**Fix.** One that is no QEMU is known for the hypervisor only if no other process was hung up on.

**Test.** `cases/guests/promise-stop-waits-for-start-hooks-sidecar.py`.

**Cost.** Beside such a monitor the hypervisor is unknown, so [a second writer can pass for it](loss-second-client-passes-for-unknown-hypervisor.md), and an idle one's first `stop` fails.
