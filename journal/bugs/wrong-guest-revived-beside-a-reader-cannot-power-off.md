# A guest that was booted again beside a reader could not stay off

Found by a tester, a model. For ten minutes, the guest's own power-off booted it once more.

**Cause.** Whether it had booted was judged only as its start hook returned, which was before its QEMU dialled.

**Fix.** [The change that caused it](promise-failed-stop-leaves-guest-off-beside-a-reader.md) was undone.

**Test.** The case of this name. **Cost.** That bug is open again.
