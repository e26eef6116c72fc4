# A machine that took a host name from 0.6.0 gave out a retired socket

Left open by [the fix for renamed hosts](loss-renamed-host-admits-old-hypervisor.md), which gave socket names of their own only
to names that the site had never seen.

**Cause.** Hosts of 0.6.0 all have the same first socket for a VM, and each has its own record of that socket's use.

**Fix.** A machine that joins gets a new salt, whoever had its name before. A host that keeps its unsalted sockets records its
aliases when its agent starts. Those are the hosts with the same run folder that last started in this boot of the machine, or that
are away and have only run 0.6.0. If one of them has a record for the VM's socket, the socket is retired here too.

**What lost.** A salt for every host at the upgrade, which would change every URI.

**Test.** `cases/guests/loss-older-host-name-admits-old-hypervisor.py`, which takes both roads. The rules of the hand-over and the journal
are untouched, so no model changed.

**Cost.** A new table, `host_aliases`. A VM that was stopped by force on a host which has been away since 0.6.0 gets a new URI
on other hosts with the same run folder, once. A machine that goes from a running node of 0.6.0 to another member's name on 0.7.0,
within the seconds before the first shows as down, is not covered.
