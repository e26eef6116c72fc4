# Reports that rest on the work, not on heartbeats

## The problem

0.7.0 called a site `ok` if every node sent heartbeats, every chunk had its copies and no job was stalled. Each of these
passed that test: a read that waited for 41 s, a partner that had been cut off while no job was open, and a standby that
refused every copy. `ls` called a dead host's 29 flocks `running`. Models that used the product as operators found them.

A site may have 1,000 flocks, 40,000 VMs and 300 storage nodes. So no fix could add work per VM to `status`, or commits
to the catalog while nothing changes. Figures for that size below are calculated, and the options that lost were not built.

## Where each fact comes from

| Fact | Chosen | Passed over |
|---|---|---|
| A request has stalled | It enters a list in its host's memory after 5 s, and leaves when it ends. `status` asks each host once | Registering every request takes a lock on the data path. A record for each host would be rewritten in just the outages that strain the catalog |
| A copy is late | The task that runs a schedule reads its flock anyway, and keeps a deadline in memory. `status` asks each link node once | Reading the protected flocks, as `/metrics` does, decodes 40,000 VMs' descriptions for each `status` |
| A partner is cut off | `status` probes it, and reuses an answer for 2 s | The link's own probes come once a minute when it is idle. More of them would cost bytes while nobody asks |
| A host's flocks are lost | The records of only those hosts that are down | The flock's own list of hosts costs no read, but names a drain's target before the VM is there |

`status` used to list every VM's placement twice, and now does so once. It takes up to 3 s longer while a partner or a host is silent.

A dead host's flock is `unknown`, not `stopped`. Guests outlive their agent, and a host that is cut from the catalog goes on writing.

## Host names

0.7.0 had to guess whether a name that did not resolve meant one lost node or an outage of DNS. It sampled eight other
names and counted spare nodes. Four fixes had each moved the line, and two names gone at once were still on the wrong side.

With a remembered address there is nothing to guess, since the node can be reached in both cases.

- **A witness looks the name up, not the node.** A machine's own name often resolves to loopback.
- **An address is published only once the node has answered there.** Otherwise a wildcard record would replace the good one.
- **The list is also in each node's folder.** A node needs a voter's address before it can read the catalog.
- **The old address is dialled after 250 ms, not at once.** The existing list of alternative addresses would have doubled every handshake.

Reading the old check showed two more holes. A node asked farther away only after its five neighbours had voted it down, so
six neighbours behind one firewall all stayed up. And it took two witnesses, which a site of two nodes does not have.

## A link node without storage

It stays up, since it may also be a host or a voter, and says in its record that it lacks storage. One function then
decides who takes link work. Preferring the nodes that miss the fewest was the first idea. But one storage node that only one
link node reaches would then put a whole site's transfers on that node. Two missed nodes are the least that can stop a write.

The first version left out the node's API. Imports would still have gone to it, and its `status` would have advised removing
sound storage nodes. It now answers 503 to those, on which clients already try another node.

## `NO_HOLE`

Seconds for 256 MiB, three runs each, on three nodes of one busy machine, with QEMU 7.2 and libnbd 1.14. The second
column is a debug build.

| Request | 0.7.0, which acknowledged the flag | Refused with `ENOTSUP` |
|---|--:|--:|
| `qemu-io`, zeroing that may unmap | 0.017 to 0.028 | 0.018 to 0.025 |
| `qemu-io`, zeroing that may not | 0.018 to 0.019 | 0.58 to 0.64 |
| `qemu-io`, zeros as data | 0.79 to 0.85 | 0.78 to 0.85 |
| `qemu-img convert -n` of a sparse image | 0.016 to 0.022 | 0.018 to 0.024 |
| `nbdcopy` of it | 0.013 to 0.043 | 0.014 to 0.017 |
| `nbdcopy --allocated` | 0.012 to 0.013 | fails |

A Linux guest's `BLKZEROOUT` of 40 MiB on virtio-blk succeeded, and left the right bytes.

The protocol says that a server which offers write-zeroes must take the flag, and keeps `ENOTSUP` for fast zeroing. The only
way within it is to stop offering the command. Every row would then cost what the third does, which is 50 minutes for a
sparse terabyte. So the refusal departs from the protocol on purpose, with the one error on which QEMU writes the zeros itself.
The kernel's own NBD client was not tried.
