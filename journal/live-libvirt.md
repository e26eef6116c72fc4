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

## A latch against `virsh resume`

At first `virsh resume` ran a parked source, with no disks, until the agent saw the event and paused it again. With the agent down it ran for good, beside
the destination. We had found no state in which QEMU refuses `cont` and can still go on later. A test that cuts the link during the hand-over showed it: "Domain resumed".

We had looked only at run states. `cont` has two more ways to fail.

| Option | Why not |
|---|---|
| Stay in `finish-migrate` | That is before the last pages. Getting back there needs a second migration, and so another pass of all memory |
| A memory dump into a pipe that nobody reads | `cont` is refused meanwhile, but a dump cannot begin in a QEMU that is taking a guest in. Not tried |
| Stop the process, or block its main loop | The agent may not signal another user's QEMU, and `virsh` would hang. Not tried |
| Take the network links down | The guest would see it, and would still run |
| An image lock that the agent holds | It goes with the agent |
| **A block node that cannot be activated** | Chosen |

A migration inactivates every block node, and `cont` fails unless it can activate them all. A `copy-on-read` filter asks to write to its child only while it is active. So
such a filter over a read-only `null-co` node can exist in a QEMU that has sent or is receiving a guest, and cannot be activated. Removing it releases the guest. It needs no file and no process.

At the source the child can be made read-only only after the stream has ended, which leaves a few milliseconds. The agent therefore closes the latch, checks that QEMU is still in `postmigrate`,
which no `cont` and `stop` can bring back, and only then sends the last batch. A guest that was resumed in between fails its move, so it has run at one place only.

QEMU 7.2 and 10.0 both refuse at both ends. Release 10 accepts `cont` while it loads, but then follows the state that the source saved, which is paused.
The agent's own guests have no second master, and get no latch. An operator who [takes it apart](bugs/promise-latch-can-be-taken-apart-through-monitor.md) through `virsh qemu-monitor-command` defeats it.

## What was run

The tests give each host a libvirt 9.0 daemon of its own, with QEMU 7.2, emulated. By hand, a system daemon ran QEMU 10 as one user for an agent that ran as another. Three moves of the tiny guest at 80 ms
paused it for 185, 206 and 226 ms, and `virsh reboot` worked after them. KVM, AppArmor and later releases of libvirt were not run.
