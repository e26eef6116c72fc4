# A libvirt guest ran at both sites if its latch was deleted

Known since [the latch](../live-libvirt.md#a-latch-against-virsh-resume) was built. The source's agent
dies just after the hand-over, and an operator runs `blockdev-del` through `virsh qemu-monitor-command` and then `virsh resume`.

**Cause.** The latch looked like a stray node, which nothing used.

**Fix.** Every latch now has the drive that [some needed](promise-drain-fails-for-hook-that-uses-drive.md), so QEMU refuses to delete it. That ends the accident.
[An operator who means to](promise-latch-can-be-taken-apart-through-monitor.md) can still take it apart.

**Test.** The case of this name.

**Cost.** `query-block` shows one more drive during a move.
