# Placing a thousand flocks at once

A failover of 1,000 flocks failed three times of three, because one host got twice its share and ran out of descriptors. Each launch added up a lagging copy of
every VM's record, listed three more tables, counted nothing that was under way, and divided each host's whole load by its [speed](slow-hosts.md).

## What was built

- **A ledger on each link node** (`host/src/placement/ledger.rs`). It keeps a sum for each host from the catalog's changes, and adds the node's own choices until they are recorded. A launch reads nothing.
- **Other nodes' choices are guessed.** They see the same loads, so a node counts each of its own once for every link node.
- **A cap** of 1.5 times a host's share of one flock.
- **A bound on going back.** A VM returns to its last host only while that is not crowded. A move chooses hosts long before it launches, so a thousand old choices could otherwise all name one.
- **Limits.** A host reports a shortage of memory or descriptors, and how many VMs its descriptors allow, since a burst is faster than a report. A launch that fails on a host asks it, and moves on if it is short.

A counter for each host in the catalog would be exact, but every launch would conflict with every other. One placer for the site would need a lease and a takeover. Neither was built.

## Figures

Clones of 40 VMs with `--disks-only`, all requested at once through three link nodes, on 16 equal hosts that shared one busy machine. One run each.

| | Flocks | VMs on a host | Fullest over the mean |
|---|--:|--:|--:|
| Before | 200 | 87 to 1,708 | 3.42 |
| The cap, scaled by speed, with no choices counted | 200 | 281 to 1,629 | 3.26 |
| Choices counted, and no cap below a host's share by memory | 200 | 476 to 524 | 1.05 |
| The same | 1,000 | 2,485 to 2,505 | 1.002 |

I had expected the cap alone to be enough for flocks of 40. It scaled with speed, so the second row means that equal hosts measured speeds that differed severalfold.

## Does speed earn its place?

Not as a divisor of a host's load: a burst of launches is what makes hosts queue, and the load stays long after the reading has passed. It now weighs only the VMs of the flock being placed, which boot together.
That is the case in which it was [measured to help](slow-hosts.md), and a unit test shows the same split there. The boots were not timed again.

With 40 flocks of very uneven size the fullest host still had 1.15 and 1.16 times the mean, of about 100 VMs. So speed now weighs at most four of a flock's VMs on a host, and counts as no less than a quarter. One run after that gave 1.00.
