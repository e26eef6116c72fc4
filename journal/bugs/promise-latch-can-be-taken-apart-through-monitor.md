# A libvirt guest runs at both sites if its latch is taken apart

**Open.** It is what is left of [an easier way](promise-latch-can-be-deleted-through-monitor.md). The source's agent must be down just after the hand-over, and an operator must delete first the drive `flockshift-handle`
and then the node `flockshift-latch` through `virsh qemu-monitor-command`, and run `virsh resume`. The copy at the source has no disks, so nothing is written twice. An agent that is running pauses it again at once.

**Why it must remain.** The source must be able to go on if the destination refuses the flock, and the agent brings that about through
QEMU's monitor. Whoever has libvirt's monitor can send the same commands, whatever they are.

| Considered | Why not |
|---|---|
| More layers that use the latch | Each can be deleted first |
| A latch that needs a secret to open | It can be deleted without being opened |
| Kill the source's QEMU before the hand-over | A refusal or a lost destination host would then cost the guest its memory |
| Stop the process | `virsh` would hang on that domain, and root can continue it |
| Take its cards' links down | It would still run, and the agent cannot tell which links an operator had taken down |

**Test.** The case of this name, expected to fail. Its control shows that `virsh resume` alone is refused.
