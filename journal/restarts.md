# A lost host's VMs restart by themselves

## The problem

A model that played an operator killed a host. After 75 s an alert had fired and nothing ran. A lost rack took one `launch` for each flock, of 10 to 21 s.
Fencing and relaunching worked already, so the questions were when to act, and how to act beside other jobs.

## The default is off

| | On, at 30 s | Off |
|---|---|---|
| A host dies | Its VMs are back in under a minute | They wait for the alert and `site relaunch` |
| An agent is down for a minute, as after a bad configuration | Every guest there loses its memory. Before, they waited and went on | Nothing is lost |
| Another system restarts the guests of `--disks-only` flocks | Both act, and each URI changes under the other | As before |
| A host is cut off, and its guests' network works | Two guests answer at one address | One does |

Disks are safe either way. But what a needless restart destroys cannot be got back, while a missing one costs time and raises an alert. And 0.9.0's manual promises that
guests outlast their agent. So it is off, and one command turns it on for a site.

## How to act

| Option | Outcome |
|---|---|
| Call `launch` for the lost VMs | Lost, on reading. Its job waits for the lock, so one that is queued behind a `stop` starts the flock again. It boots guests that had powered off. It waits 10 s for the host, and then 1.5 s more to tell it |
| A new kind of job | Lost. It would repeat the launch's placing, ordering and retries |
| One transaction takes the lock, withdraws the assignments and records an ordinary launch | **Chosen.** That is the state in which a launch's runner may die anyway, so the launch needed no change. The new host's attachment is the fence, and nothing is folded first |

The transaction first checks that some host can start the VMs. Otherwise they keep their place, since their guests may be alive.

It takes the lock from a snapshot or copy. A cut waits for the silent host, and a short schedule starts the next at once, so the lock might never be free.
It does not take it from a move, stop or drain: those have halted or paused guests, and only they can undo that.

A VM that had powered off, or is given up, gets a forced stop. Left on its dead host, it would fail every snapshot of the flock, and one that crashes hosts would boot when that host did.

## When to act

`model/src/restart.rs` decides, and its test searches every order of three hosts' silences and the catalog's outages.

- **Whose clock.** The catalog's leader knows each silence, but forgets it at an election, which a lost rack may bring. Each link node times silences from the list of members, so the one that acts can be lost too.
- **The catalog's trouble.** That list freezes while the catalog is away, and would show a host as silent that has long been back. So time counts only between reads that are under 3 s apart.
- **A last question.** Heartbeats take no detour, so a host that only the leader cannot hear shows as down while its guests are well. It is asked directly first. That also finds one that runs another release.
- **More than a rack** is a count: more hosts than the largest rack has. The other reading, hosts of two racks, would stop a site of 1,000 hosts for two unrelated deaths.
- **That verdict is stored.** Otherwise, as hosts came back one by one from an upgrade or a power cut, the last rack's worth would be restarted at once.
- **Crashing hosts.** Three restarts within an hour, as each further one costs a host's other guests their memory. A host that fell with others counts against nobody.

## The guest that is left behind

An agent kills the guests that it steers when their assignments go. Another hypervisor's guest only got errors, and kept its address. Its host's stop hook is the one way to it.
Running that at every end of a launch that nobody asked for would change what `stop --force` does, and an agent that was dead no longer knows the launch. So a restart leaves the old assignment in a record, which the agent works off.

## Not built: an agent that fences itself

An agent that hears nobody could stop its guests after the same time. But it cannot tell its own isolation from an outage of the catalog or of the network's core, and then
every host would stop every guest: a small fault would become a total one. Disks need no such help. So an agent kills a guest only when it knows, and the manual names the gap.

## Measured

The case `lost-hosts-vms-restart-by-themselves`, with a setting of 5 s, three storage nodes, six hosts and one flock that is snapshotted every second. One run of a development build, on 32 cores at a load of 170.

| Fault | Seconds until another host served the disk | Past the setting |
|---|--:|--:|
| The host is killed | 6.8 | 1.8 |
| It is paused | 12.4 | 7.4 |
| It is cut off | 12.7 | 7.7 |
| Its rack is killed, with a voter and a link node | 6.7 | 1.7 |

Of the longer ones, 4 s pass before the host shows as down, and 1.5 s in asking it. A real guest's old QEMU was gone 0.2 s after its host's cut was healed.

[A larger run](restarts/rack.py) has 100 flocks of four VMs under `--disks-only`, with a setting of 30 s and a snapshot of each every 30 s. A rack of two hosts and a storage node is lost, with 133 VMs.
The times are until each launch had ended, and every disk's last write was read back. One run each, side by side at a load of about 100. No guest booted.

| The rack is | First flock | Last of high priority | Last |
|---|--:|--:|--:|
| Killed | 34.8 s | 34.9 s | 35.4 s |
| Paused | 37.4 s | 37.5 s | 38.0 s |

## A wrong guess

The simulation first restored the catalog while other nodes failed at random. Three seeds of 24 failed because the machine that ran the restore was crashed under it. That part now runs after the faults have ended.
