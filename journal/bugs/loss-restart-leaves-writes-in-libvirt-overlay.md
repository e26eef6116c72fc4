# A restart left writes in an overlay behind

**Found** by a tester (a model). The site had refused a snapshot for the overlay, and then restarted the VM elsewhere without it, in 3 of 3 runs.

**Cause.** Only the agent knew of the finding.

**Fix.** The agent writes it into the assignment. A restart, `launch` and a forced move refuse such a VM while its host is silent, and `show` names the disk. It outlasts a reboot of the host. Under a start hook the disks hook now runs every 10 s, and a guest that ends under an overlay is refused as under the QEMU hook.

**Cost.** Such a VM waits for its host, or for `stop --force`. The disks hook runs six times a minute for each VM.

**Test.** The case of this name.
