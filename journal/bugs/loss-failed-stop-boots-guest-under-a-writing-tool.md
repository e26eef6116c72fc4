# A failed `stop` booted a guest that was off, under a tool that was writing its disk

Found by a tester, a model. The guest overwrote 2 of the tool's 64 flushed writes.

**Cause.** The `stop` took the tool for the guest, and so owed it a boot. A fix then ran the start hook although a client was connected.

**Fix.** [The change that caused it](promise-failed-stop-leaves-guest-off-beside-a-reader.md) was undone.

**Test.** The case of this name. **Cost.** That bug is open again.
