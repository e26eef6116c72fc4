# VMs that wait for a put-off guest must keep their order

Written by a model with [the fix that makes them wait](promise-vm-runs-before-the-put-off-guest-it-comes-after.md), which has the cause and the cost. Without it, five VMs ran before the guest that they come after.

**Test.** The case of this name. It also restarts each agent, stops a VM in the middle of the order, drains a host and has a `stop` fail, all with the link cut.
