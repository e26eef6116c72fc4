# A VM runs before a guest that it comes after

**Open.** Found by a tester, a model, in [the fix that puts a boot off](hang-bios-guest-never-boots-after-short-link-cut.md). That fix stays, since without it the guest might never boot.

**Cause.** The host answers for such a guest as if it had started.

**Tried, and undone.** Stalling the launch until that guest had booted. It [booted other guests again](promise-waiting-launch-reboots-guest-that-powered-off.md), and [hung over a lost sector](hang-lost-sector-holds-launch-and-unrelated-vms.md).

**Test.** The case of this name, which is expected to fail.
