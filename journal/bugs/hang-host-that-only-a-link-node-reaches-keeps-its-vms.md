# A host that only a link node reached kept VMs that it could not serve

Found by the simulation's `lost_hosts`, when other changes had shifted its faults. One fault's end let a cut-off host reach one node again, and another restarted its agent.

**Cause.** A host that the leader cannot hear was spared if it answered the link node and had no stalled disk. An agent that cannot attach a disk has none.
A scheduled cut also waited for that agent for as long as it answered pings, with the lock that a restart needs.

**Fix.** It must also serve some VM. One that serves none has no guest to spare. A cut waits 30 s at most for disks to be served.

**What is left.** A host that reaches the leader and too few storage nodes counts as up, so its VMs wait. One that has attached its disks is spared until a request stalls.

**Test.** The case of this name, which fails without the fix. Its first form failed with the fix too: the node that the host reached had a copy of the journal, so the agent served the disk, and no guest wrote to it.

<!-- area: guests -->
