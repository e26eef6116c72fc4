# A full site left a hole in the UEFI variables

Found by the tester "guests", a model. The firmware wrote variables while the site was full. After the next `stop` it
hung at boot.

**Cause.** QEMU logs a failed write to flash, tells the guest that it worked, and never repeats it.

**Fix.** The agent repeats such a write until it succeeds, and shows the VM as `stalled`. That covers a fence in a live
move that then fails, since the write goes to the next launch's disk.

**Test.** `agent::flash::tests`, and `cases/guests/loss-uefi-variables-on-full-site.py`.

**Cost.** QEMU's monitor does not answer meanwhile, so only `stop --force` stops such a guest.

Under `--disks-only` with no QEMU hook, a write to that disk waits for room too. No case covers that path.
