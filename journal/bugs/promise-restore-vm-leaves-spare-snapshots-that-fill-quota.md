# Several `restore --vm` at once left spare snapshots

Found by a tester, a model, with twelve restores side by side.

**Cause.** A restore that found the flock busy with another's snapshot began again from the top, and so took a second snapshot of its own.

**Fix.** It keeps its snapshot and waits, since the transaction checks that this still holds what the VMs have. One that is refused in the end deletes its snapshot, unless any attempt may have committed.

**Test.** The case of this name. The deletion has none. The fix costs nothing.
