# A guest whose QEMU hook used `-drive` could not move live

Found by a tester, a model. Under QEMU 10.0.2 every drain failed in its pause with "QEMU refused blockdev-reopen", and the guest ran on.
The manual asks a hook only to start QEMU on the URIs.

**Cause.** QEMU's `bdrv_next` visits the roots of drives, and then the monitor's nodes. That release begins the second list at the last drive's root, and one
made by `-drive` is not in it. So the [latch](../live-libvirt.md) was skipped: it could not be closed at the source, and did not stop `cont` at the destination. QEMU 7.2 visits it.

**Fix.** If QEMU has a named drive, the latch gets one of its own, which goes with it. Guests whose disks come by `-blockdev` get none.
`blockdev-set-active` was not used, since it would let the latch close but `cont` would still skip it.

**Test.** The case of this name, which failed before the fix. By hand, bare QEMUs 7.2 and 10.0.2 with the drive refused `cont` at both ends, and ran once it was removed.

**Cost.** One more monitor command before a hooked guest is let run, and one or two at each end of a move.
