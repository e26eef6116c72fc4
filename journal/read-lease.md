# A lease on reads

## The problem

A host that was cut off answered "balance 100" after its successor had flushed "balance 0". Reads come from the host's memory, and it
learnt of a fence only by writing. An earlier fix covered a paused host alone, and [turned a lease down](bugs/wrong-woken-host-answers-read-with-stale-data.md) because
a host cannot tell being cut off from an outage of the catalog, in which reads must go on.

## Who renews it

Whoever renews must meet whoever takes the disk. These were weighed on paper, and only the last was built.

| Renewed by | Verdict |
|---|---|
| The catalog alone | Every guest stops reading 3 s into an outage of the catalog |
| The journal's nodes, as for writes | A disk that has not been written for a minute has no journal, and one call for each disk does not scale |
| A few storage nodes, named in the host's record | A rack and one more node can be most of any few, and then no VM of that rack can restart |
| The storage nodes alone, which then know how long the host has been silent | The taker would not wait at all after a real death. But a host would need most of them at all times, so two of four being down would stop reads that work today |
| **The catalog, or else the storage nodes by the roster's rule** | A taker needs the nodes that any commit needs, so it is as available as before. The host needs so many that the rest are not enough, which is [the roster's lease](roster-lease.md) again, with its care for changes of members |

A node keeps recalls in memory only. It answers "I have run this long without a recall of you", and the host counts it if that reaches back to
the host's last look at the catalog. So a restart of the node counts as a recall, and nothing is synced. My first draft had the host send the age and the node compare. A late
message then makes the node seem to remember longer than it does, so the host compares, when the answer is in.

With three storage nodes, one is enough for a commit, so a host would need all three. Most outages of a small site's catalog take a storage node with them, since those fill its seats.
So a recall counts as complete at two, which a write needs anyway, and two renew the lease for the minute that the roster's lease allows. A taker that reaches only one waits that minute out.

A refused connection would show that a dead host's agent is gone, and spare the wait. A firewall can forge one, so it counts for nothing.

## Who waits

| Waiter | Verdict |
|---|---|
| The attachment | Every restart is 3 s later |
| **The successor's first write, and any fence** | Old bytes are stale only once new ones are confirmed, and a guest boots for longer than that before it writes. A fence waits too, since what follows it may be at another site or on another disk |

The disk's record lists the hosts that have yet to be outlasted, so a taker that dies in the wait passes it on. A host that can be reached is told, and costs one call.
A planned move detaches its disks, and so waits for nothing.

## Cost

A read takes one look at the clock and at a counter, as the check after a pause did. In the case `lost-hosts-vms-restart-by-themselves`, with a setting of 5 s, a dead host's VM was served again after 5.5 s.
Its first write then waits for the rest of 3.1 s. A forced stop of a silent host's VM takes that much longer.

At a site whose three to five voters are also its storage nodes, an outage of most voters stops reads after 3 s. [No rule can avoid that](bugs/hang-reads-stop-when-most-voters-of-a-small-site-are-down.md).

Each host with a disk reads the catalog once a second. In an outage of the catalog it calls every storage node once a second: 1,000 calls a second for each node in a site of 1,000 hosts. That was not measured.

## What is left

The lease needs clocks that run at about the same rate. A machine that is suspended stops its monotonic clock, and may answer for the rest of its 3 s when it wakes.
