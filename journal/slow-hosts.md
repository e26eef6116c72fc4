# Placing VMs on hosts that are short of processor time

At [full size](scale-0.6.0.md#one-slow-host) one host of eight lost two thirds of its time to other tenants, and finished last in nearly every run. Placement looked only at promised memory.

## What to measure

| Measure | Verdict |
|---|---|
| The kernel's steal time alone | Blind to other programs on the host and to a cgroup's quota |
| Pressure stall information | Blind to steal, and some kernels turn it off |
| Spinning for 20 ms now and then | Sees all but a quota, and would cost 1% of a core on every host |
| **The agent's threads' time in the run queue, and steal** | Two counters that the kernel keeps anyway. Each gives time had over time wanted, and the speed is their product |

Only the last was built. The sums decay by a tenth each second. My first try kept them for a minute, and a host that had booted four VMs then looked half as fast long after it was idle.
A host counts 50 ms as had, so an idle one reads 1.0. So steal shows only once a host does some work, and a first launch on idle hosts cannot see it. That case was not tested.

## The rule

A VM goes to the host with the least share of memory promised, divided by speed. Adding the lost share to the memory's instead would send a whole flock to one large host over a difference of a few percent.
A host that has the memory always comes before one that lacks it, so speed alone never overcommits a host.

Thirteen Debian VMs moved to two hosts of four cores, one of which ran 16 busy loops and reported a speed of 0.36. One run each:

| | VMs on the loaded host | Its last boot, s | The other's |
|---|--:|--:|--:|
| Before | 6 | 7.5 | 2.5 |
| After | 4 | 4.6 | 2.8 |

Up to 0.9 s of that gain is [the earlier start](time-to-start.md). The loaded host still ends last, because each of a boot's 1,700 reads waits for a processor there, however few VMs it has.
Only giving it none would mend that. A VM that has run at the site also goes back to its host whatever that host's speed, to keep its socket and its cache.
