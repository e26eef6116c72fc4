# Guests that outlive their agent

## The problem

An agent is upgraded, killed or wiped far more often than a host reboots, and none of that should
reboot a guest. The worst outcome is the opposite mistake: an agent that fails to find its guest
starts a second one on the same disk. Both would write through one attachment, so no fence would notice.

## Finding the guest again

| Option | Why not |
|---|---|
| A process number in the data folder | The folder may come back empty, and numbers are reused |
| QEMU's `-daemonize` with a QMP path | Nothing shows that QEMU exists between the fork and its bind, so an agent killed then starts a second |
| systemd units | `dev up` and CI have no systemd |

What ships: the agent binds the QMP socket itself, hands the listening end to QEMU as its standard
input, and closes its own copy. From the fork on, "the socket accepts" means "QEMU is alive". It needs
no polling at start-up and no unsafe code. To kill, the agent asks the kernel who holds the lock on QEMU's
pid file. These files live in a run folder, apart from the data folder.

QEMU runs with `-no-shutdown`. Without it, a guest that powered itself off while the agent was away looks
like one that died with its host, and would be booted again.

Each launch has a private socket for its QEMU, apart from the stable public one. So a leftover QEMU, which
redials for a day, cannot get into a later launch. Another hypervisor has only the public socket. Its
connections are therefore kept open, answering with errors, after a forced stop. That protection ends if the
agent restarts, which is the price of URIs that stay the same.

## A stale agent

Fencing a disk is not enough. An agent that was paused just before it attached would wake after the
hand-over and attach at the old site. So the attachment is taken in a catalog transaction that also reads
the VM's assignment, and stopping removes the assignment before it fences.

## Start order

Starting each step of `after` in turn would put an attach, a kernel fetch and a QEMU start-up on the
move's critical path once per step. Instead every QEMU starts at once, paused, and each later step is one
round trip to say `cont`. Only this form was built.

## KVM

On the development machine `/dev/kvm` opens and QEMU starts, but a guest gets nowhere: Linux printed one
line in 8 s, and a seven-byte boot sector did not run in 4 s, with a core at 100% in the kernel. Under
emulation the same boot sector ran in 0.12 s. So the probe boots that sector, which needs no kernel image.
A hang is remembered until the machine reboots, because a local cluster starts many agents.

## What went wrong

- The tiny guest first waited for the power button on `/dev/input/event0`, which is the keyboard. Two
  shut-down tests timed out before that was found.
- The console's path first came from the agent. Just after a restart `show` gave none, and called a running
  guest `starting`. The path is now derived from the catalog, as the URIs are, and status waits for the agent
  to find its guests.
