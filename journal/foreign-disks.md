# A guest's writable disks are the flock's

## The problem

A libvirt domain may write to anything. A backup script's `virsh snapshot-create-as --disk-only` puts a local overlay on top of the flock's export, and a template may add
a local file for swap. Release 0.9.0 never looked. Snapshots then lacked synced writes, a move dropped them, and a live move let the guest's memory go on over an older disk. A model
showed all three. libvirt's own migration refuses such a domain.

## Who can tell

| Option | Verdict |
|---|---|
| Watch the NBD connection | Under an overlay the export only stops getting writes, as with an idle guest |
| Read the template at the launch | It misses overlays and `attach-disk` |
| Carry the overlay along | The flock would need libvirt's files and chain. A local disk still could not be in a snapshot |
| **Ask QEMU's `query-block`** | Chosen wherever the agent has the monitor. It sees disks from `<qemu:commandline>` too |
| **A hook that reads `virsh dumpxml`** | Chosen for start hooks, where there is no monitor. The packaged stop hook checks too, for hosts that wrap the packaged hooks |

A device counts as the flock's if its writes end at the launch's socket. Comparing the top node's name would have refused I/O throttles and `virsh backup-begin`, which lose nothing.
QEMU's null device is allowed too, since it keeps nothing. An existing case injects its disk errors through one.
The agent's own QEMUs are not asked, since nobody else has their monitors.

## When

| Moment | Why |
|---|---|
| In a cut's first call, which holds no write | It is a round trip that the cut makes anyway |
| After the cut's instant, while it is being stored | An overlay may have come in between. One check afterwards would not do either: a `blockcommit` may have ended in between, and the disk is not of one instant while that runs |
| At a live move's start, at each round, and before and after the pause | The same. The destination's QEMU is checked before it takes memory, since its XML may differ |
| Before a shut-down, and again with the proof that the guest is off | A guest may take minutes to go |
| Every second, and at each of QEMU's events | libvirt ends QEMU with its guest, and then nobody can be asked. The last finding is kept in the launch's folder, and refuses `launch` too |

**What failed.** I took it that every move makes a cut that must succeed. A forced move's first cut is only a preview, whose failure is ignored, and it then kills the guests with no question.
The new case moved a guest with its overlay. The check now also runs beside the move's question of which guests have powered off, and so adds no round trip.
Reading showed a second hole: a launch that fails leaves an idle flock stopped, which threw the finding away, so that a repeated `launch` went through. Such a flock now stays launched.

The case of the guest that ends under an overlay passed once and then failed: the finding had been erased. A QEMU that is ending closes its disks and still answers `query-block`, with no medium in any drive.
A bare QEMU 7.2 did so in 7 of 12 terminations. Such an answer, or any that the status `shutdown` follows, now clears nothing.

## A busy or absent monitor

Going by the last finding would have been free, but a QEMU is busiest just when an overlay is being made. So silence proves nothing: a cut waits 10 s, with no write held, and then fails.
A forced move waits 2 s and goes on, since `--force` is for what does not answer. A stop goes on after 2 s too, because it is checked again at the guest's end.

## Cost

A guest with a local scratch disk can no longer be snapshotted, moved or stopped without `--force`. A hooked guest that has lost its monitor gets no snapshot.

QEMU 7.2 answered `query-block` for four disks in 0.4 ms at the median and 1.9 ms at the 99th percentile, in 500 calls on an overloaded machine. A cut waits for one such answer before it holds any write, and the other
comes while it is stored. The disks hook costs a run of `virsh` in the same places, which was not timed.

## What is left

- An overlay that is made while the agent is down, if the guest also ends in that time.
- Under a start hook, a guest that powers itself off under an overlay, and a host that has no disks hook.
- A reboot of the host loses the finding with the run folder.
