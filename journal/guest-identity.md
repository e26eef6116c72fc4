# A guest's identity

QEMU was started with neither `-uuid` nor a `vmgenid` device, so an imported guest lost its UUID, and a restored one could not tell.

| Where the generation id could come from | Verdict |
|---|---|
| `guid=auto`, or a hash of the disks' id | New at every boot or every move, each of which would make a domain controller throw its pool of ids away |
| A hash of the lineage and the count of promotions | Misses restores, and `restore --vm` |
| One value in the flock's record | Misses `restore --vm`, and needs a place in every hand-over |
| **A field of the VM's description** | Chosen. It travels with every move as it is, and the commands that put other disks under a VM renew it |

None was measured, since none costs time. Comparisons of content ignore the field, or `launch FLOCK@SNAP` would be refused just after `restore` to it.

The device is part of QEMU's stream, so the QEMU that takes a guest over asks the running one whether it has it (`Hardware::generation`), and not the description.

A clone keeps its UUID, as it keeps its MAC addresses: a rehearsal should boot the machine that a failover would. No UUID is made up for a VM that states none.

**What failed.** At first no guest with a UUID could move live ("Broken pipe", 5 runs of 5), while all the existing live tests passed.
The agent writes the greeting of QEMU's further channels itself, and had zeros where QEMU expects the guest's UUID. The first suspect, `vmgenid`, was innocent.
