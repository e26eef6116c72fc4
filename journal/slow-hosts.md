# Placing VMs on hosts that are short of processor time

At [full size](scale-0.6.0.md#one-slow-host) one host of eight lost two thirds of its time to other tenants, and finished last in nearly every run. Placement looked only at promised memory.

## What to measure

| Measure | Verdict |
|---|---|
| The kernel's steal time alone | Blind to other programs on the host and to a cgroup's quota |
| Pressure stall information | Blind to steal, and some kernels turn it off |
| Spinning for 20 ms now and then | Sees all but a quota, and would cost 1% of a core on every host |
| **The agent's threads' time in the run queue, and steal** | Two counters that the kernel keeps anyway. Each gives time had over time wanted, and the speed is their product |

Only the last was built. My first try kept both sums for a minute, and a host that had booted four VMs then looked half as fast long after it was idle. Queueing now decays by a tenth each second.
With the same decay for steal, an idle host would hide it until the launch that it spoils. So steal halves in six minutes, and a new agent starts from the share since the machine's boot. Only a unit test covers that.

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
