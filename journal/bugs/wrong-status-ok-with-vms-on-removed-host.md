# Status was ok with VMs left on a removed host

Found by the tester "newcomer", a model. After `node remove --force` of a lost host, `status` had no problems, while its
VMs ran nowhere and their snapshots failed.

**Cause.** Status counted VMs only for nodes that were still members.

**Fix.** It names each flock that has VMs on a removed host, says to `launch` it, and calls the site degraded.

**Test.** `cases/guests/wrong-status-ok-with-vms-on-removed-host.py`.

**Cost.** Status reads the list of VMs by host once more. Not measured.
