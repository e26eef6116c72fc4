# A VM ran before a guest that it comes after

Found by a tester, a model, in [the fix that puts a boot off](hang-bios-guest-never-boots-after-short-link-cut.md). That fix stays, since without it the guest might never boot.

**Cause.** The host answers for such a guest as if it had started, so the next step of the order began. The restart after a failed `stop` did the same.

**Tried, and undone.** Stalling the launch until that guest had booted. It [booted other guests again](promise-waiting-launch-reboots-guest-that-powered-off.md), and [hung over a lost sector](hang-lost-sector-holds-launch-and-unrelated-vms.md).

**Fix.** Before a guest with `after` begins, its own agent asks the hosts of the VMs that it comes after. If one of those boots is put off, so is this one, until that guest runs or is stopped (`agent/vm/put_off.rs`). Every way to boot passes there, no job waits, and no unrelated VM does. The launch's folder keeps the wait through a restart.

A launch in which one VM fails no longer takes put-off guests for idle, and so does not stop them. The boot of a QEMU hook's guest is never put off, since the hook chooses the disk. Neither has a test.

**Test.** The case of this name, and [one that disturbs the wait](promise-waiting-vms-lose-their-order.md).

**Cost.** One catalog read before each boot of a VM with `after`. Behind a BIOS guest with several disks there is a round of calls too, of up to 1.5 s if a host is silent.

**Left as it was.** A VM does not wait for a guest whose host is silent when first asked. It can also stop waiting while `launch` takes that guest from a dead host, which looks like a `stop --vm`.
