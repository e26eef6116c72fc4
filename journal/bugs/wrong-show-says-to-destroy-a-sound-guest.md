# `show` says to destroy a sound guest

**Open.** Found by a tester of the fixes, a model. The advice for [a fenced guest](wrong-hooked-guest-of-fenced-host-hangs-as-serving.md) stays on its successor while any client from before the fence is connected.

**Cause.** The agent counts every such client as the guest.

**Not tried.** Dropping the advice once the new launch has a writer.

**Test.** The case of this name, which is expected to fail.
