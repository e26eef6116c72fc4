# A drain guessed a BIOS guest's boot disk

Left open by [an earlier fix](hang-bios-guest-never-boots-after-short-link-cut.md), and reproduced by a model. A data disk ahead of the root disk had lost its first sector. After a drain, the guest's next reboot hung.

**Cause.** The new host took a disk whose first sector it could not read for bootable.

**Fix.** Each launch's folder notes its boot disk, and a drain passes that on. The new host passes over an unreadable disk that the last host passed over. A sector that can be read still decides.

**Test.** The case of this name.

**Cost.** One small file for each launch, and one call for each drain. A host of 0.6.0 does not answer it, and boots from the first disk anyway.
