# Moving a guest that libvirt runs

## The problem

A live move needs to hold QEMU back, pause a whole flock at one moment, and keep the paused source until the hand-over is known. libvirt owns QEMU's monitor, and
has a migration protocol of its own. We wanted P8 to rest on the same steps for both kinds of guest, since only those are model-checked.

## Options

| Option | Why not |
|---|---|
| `virsh migrate` through the agents | An earlier study ran it. The two daemons must talk across the link, inside the pause. libvirt destroys the source when the stream ends, which is before the hand-over |
| `virsh save` and `restore` through a pipe | The guest is paused for the whole copy |
| A hook for each step, using `virsh qemu-monitor-command` | It would move domains that are running already. But there are no events, a round asks QEMU every 2 ms, and each step of the pause would start a process and depend on the daemon |
| The start hook, told by a variable that a guest is arriving | An operator's older hook would ignore the variable, and boot a second guest with the same MAC address |
| **A hook of its own, that starts QEMU paused with a second monitor** | Chosen |

The agent then has the same `Guest` as for its own QEMU. Only starting and killing differ, so berths, rounds, the pause, `node drain` and the model are untouched, and no hook runs during the pause.
libvirt follows by QEMU's events: `virsh list` shows the destination paused, then running.

## What it took

- **Disks that do not need dialling again.** An arriving QEMU began on stand-in disks and redialled for the real ones. libvirt 9.0 cannot set a reconnect delay, and without one QEMU fails the first requests
  while it dials. An idle disk would have failed the flush of the next move. The guest's socket now lives as long as the guest, and only what is behind it changes. That also removed the stand-in server
  and two cancellation tokens, and the cause of both disk faults in [live-hold](live-hold.md).
- **Two masters.** The agent resumes its own guests from any pause, which would undo `virsh suspend` and break `virsh reboot`. Once a hooked guest has begun, it is resumed only from a disk error.
- **Another user.** libvirt's QEMU must make two sockets. They go in a subfolder that holds nothing else, because the agent trusts the marks in the guest's folder and runs the program named there.
- **One name, two guests.** A flock that comes straight back finds its old domain still being destroyed. The monitor's path tells them apart.
- **libvirt rounds memory to 1 MiB,** which is just the case that QEMU 7's emulation corrupts. Such domains are refused. The tests override the size.

## What is left open

`virsh resume` on a parked source runs it, with no disks, until the agent sees the event and pauses it again. We found no state in which QEMU refuses `cont` and can still go on later.

The tests give each host a libvirt 9.0 daemon of its own, with QEMU 7.2, emulated. By hand, a system daemon ran QEMU 10 as one user for an agent that ran as another. Three moves of the tiny guest at 80 ms
paused it for 185, 206 and 226 ms, and `virsh reboot` worked after them. KVM, AppArmor, later releases of libvirt and the answer to `virsh resume` were not run.
