# Rehearsing a failover

## The problem

A model that played a provider's operator found that a failover could not be tried. The only way was `launch --as`, flock by flock.
Without `--network` its guest had no card and failed to boot. With it, the clone joined production under production's addresses. And one clone used up the quota that another flock's failover needed.

Each choice below was reasoned from the code, and only the winner was built. So the options that lost have no figures.

## What a clone is

| Option | For | Against |
|---|---|---|
| A flock with a flag | `launch`, `stop` and `rm` exist | About 20 places read the table of flocks: quotas, inherited schedules, the inventory that goes to other sites, evacuation, restore, `ls`. Each would need the flag, and so would each later one. A miss protects, bills or evacuates a clone |
| **Disks and assignments that the job owns** | None of those places can see it | The job must start VMs itself. That took one loop round `start_in_order` |

Only four readers of assignments had to learn of clones: placement, drains, restarts, and the turns of waiting VMs. They know one by a `#` in its path, which no name can hold.
Its mode is "no network", so code that knows nothing of rehearsals leaves it cut off rather than on a bridge.

One transaction makes a clone, and one deletes it. `stop` would first fold the journals into the store, which is wasted on data that is about to go. A runner that takes the job over deletes every open clone and begins it again, so a time until ready never joins two nodes' clocks.

## The private network

| Option | Against |
|---|---|
| A test bridge that the operator names | One for all flocks, so two customers with one subnet meet. It needs a VLAN across all hosts, and a wrong name is production |
| A bridge and VXLAN for each flock | Needs `CAP_NET_ADMIN`, an open UDP port and an MTU, is not encrypted, and leaves devices after a crash |
| QEMU's multicast or UDP sockets | A confined QEMU has no network, and anyone on the LAN could join |
| A datagram socket pair to the agent | The agent's end dies with it, while the guest lives on |
| **A listening stream socket that QEMU inherits, and a switch in the agent** | Needs QEMU 7.2. Each frame passes through one or two agents |

The next agent just dials the socket again. The switch learns addresses, since guests may use others than their cards'. Hosts form a full mesh and never pass a frame on, so there is no loop.
Frames have a lane of their own, so no cut waits behind them. Their rate is not capped: a guest can keep one call to each of its other hosts in flight.

libvirt's domains are refused by name. Their cards are in the customer's XML, with the real name and UUID, and the hooks are the operator's. The agent enforces that, not the link node, and gives a clone no hook at all.

## Where the check runs

| Option | Against |
|---|---|
| On a host, in a sandbox | A customer's program beside the node's key, behind namespaces alone. It would have to bring its own tools |
| In a guest, by `guest-exec` | Needs the agent with that command allowed, which some distributions forbid. It cannot see the flock from outside |
| In one more VM | We would have to ship a kernel and tools |
| **On the caller's machine, in a network namespace whose frames go through the API** | The command must stay running, and the verdict is the client's word |

The site then runs nothing of a customer's but guests. The verdict was the customer's word in any case, since the customer writes the check.

## Giving way

Placement does not count clones, so no real launch, move or dry run is refused for them. The rehearsal looks five times a second, and deletes its clones when it sees a move that needs hosts, a failover, or a host that has been promised too much.
A move only pauses it, or it would never end on a busy site. A failover ends it, since its guests are then booting.

The real admission refuses flocks for which the hosts lack memory. A rehearsal asks again for each of those alone, and runs it in a later batch if it then passes.

## What went wrong

- The first draft failed a flock as soon as it fitted on no host. A flock that needs both of two hosts would then fail whenever one agent restarted. It now waits two minutes.
- `job cancel` went to the job's `from` site, which has never heard of a rehearsal. The case for projects found that.
- A small move came and went between two looks, in one run of four, and the kept clones stayed. Now any move or failover that the last look had not seen end counts.
- A flock that had passed kept its clone until its batch ended, even on a host that real VMs needed. Each clone is now watched for as long as it runs.

## Measured

All on one machine of 32 cores with a load of 35, in the quick build.

`bench estate --flocks 200 --vms 2 --writes 200 --base 1MiB --boot-requests 20 --every 10s --urgent-every 4s protect rehearse rehearse check` has 490 VMs, whose clones' disks are served and not booted. It was run once:

| | First rehearsal | Second |
|---|--:|--:|
| Until the last flock was ready | 1.1 s | 0.6 s |
| From the request until the clones were gone | 4.7 s | 2.1 s |
| The oldest copy at its end, as reported | 9.7 s | 11.8 s |
| The oldest urgent copy | 8.5 s | 6.9 s |
| The real guests' slowest write | 78 ms | 17 ms |

All 200 passed both times, and every real byte was right afterwards. That run has no step without a rehearsal, so it does not show whether the urgent copies were older for it.

Two emulated guests on two hosts, the second after the first, were ready in 10.1 to 11.4 s in six runs of their case. The speed of the private network has not been measured.
