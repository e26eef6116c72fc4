# A libvirt guest runs at both sites if its latch is deleted

**Open.** Known since [the latch](../live-libvirt.md#a-latch-against-virsh-resume) was built. The case shows it: the source's agent
dies just after the hand-over, and an operator runs `blockdev-del` through `virsh qemu-monitor-command` and then `virsh resume`.
The copy at the source has no disks, so nothing is written twice. An agent that is running pauses it again at once.

**Why there is no fix.** The source must be able to go on if the destination refuses the flock, and the agent brings that about through
QEMU's monitor. Whoever has libvirt's monitor can send the same commands, whatever they are.

| Considered | Why not |
|---|---|
| Keep the latch in use, so that `blockdev-del` fails | Whatever uses it can be deleted first |
| A latch that needs a secret to open | It can be deleted without being opened |
| Kill the source's QEMU before the hand-over | A refusal or a lost destination host would then cost the guest its memory |
| Stop the process | The agent may not signal another user's QEMU, and root can continue it |

**Test.** `cases/promise-latch-can-be-deleted-through-monitor.py`, expected to fail. Its control shows that `virsh resume` alone is refused.
