# A link cut at launch left a BIOS guest unbooted for good

Found by a tester, a model. The root disk was the VM's second, and the link was cut for 20 s. `show` said `running`.

**Cause.** [The search for the boot disk](promise-bios-skips-bootable-second-disk.md) took a disk for bootable if its first sector had not come within 10 s.

**Fix.** The agent puts the boot off instead, and finishes it once the sector has come. The VM shows as `starting`, with the reason. The destination of a live move waits for the sector too, which `a_move_waits_out_a_cut_for_a_boot_sector_and_a_drain_does_not` checks.

Waiting within `launch` lost. Its job would hold the flock, and keep later VMs off, for as long as a link is cut or a block is lost.

**Test.** The case of this name.

**Cost.** It broke [the order of starts](promise-vm-runs-before-the-put-off-guest-it-comes-after.md) and [drains](promise-drain-skips-guest-whose-boot-is-put-off.md), which are mended.

A drain waits only 10 s, so that a lost block keeps no guest on its host. It then [goes by the last host's choice](promise-drain-guesses-boot-disk.md).
