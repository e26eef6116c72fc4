# A forced stop booted a guest again beside a reader

Found by a tester, a model. With another host frozen, `stop --force --timeout` booted the guest that had obeyed, and left its QEMU running.

**Cause and fix** are those of [the boot under a writing tool](loss-failed-stop-boots-guest-under-a-writing-tool.md).

**Test.** The case of this name.
