# A guest rebooted on a revoked network while its agent was down

Found by a tester, a model. It stayed connected after the agent was back, since the agent could not tell it from one that had not rebooted. Now neither stays.

**Cause and fix.** See [revoking unplugs](../revoking-unplugs.md).

**Test.** The case of this name.
