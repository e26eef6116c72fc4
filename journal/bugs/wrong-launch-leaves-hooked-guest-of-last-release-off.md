# `launch` started nothing for a hooked guest that had powered off under 0.6.0

Found by a tester, a model, in a random run. `launch` succeeded, and ran no hook.

**Cause.** The start hook is repeated only for a launch whose client has come. An agent of 0.6.0 leaves no sign of that once the client has hung up.

**Fix.** An agent that takes over a started launch of 0.6.0 with no client marks that client as having left. A start hook does nothing to a guest that runs.

**Test.** The case of this name. **Cost.** None.
