# Several `restore --vm` at once left spare snapshots

Found by a tester, a model, with twelve restores side by side.

**Cause.** A restore that found the flock busy with another's snapshot began again from the top, and so took a second snapshot of its own.

**Fix.** It keeps its snapshot and waits, since the transaction checks that this still holds what the VMs have. Deleting the snapshot of one that fails [lost data](loss-failed-restore-vm-deletes-snapshot-that-an-update-relied-on.md), and was undone.

**Test.** The case of this name. The fix costs nothing.
