# A start hook outlived a host that was removed

Found by a tester, a model, in [the fix that lets a start hook outlive its agent](loss-start-hook-outlives-agent-and-boots-second-guest.md). A host was removed by force during a start hook. It exited, and the hook ran on with no time limit. No release has it.

**Cause.** The hook was left to the next agent, and a removed host has none.

**Fix.** A host that ends its guests for good ends their hooks first.

**Test.** The case of this name.

**Cost.** None. The hook's children outlive it, as they did before.
