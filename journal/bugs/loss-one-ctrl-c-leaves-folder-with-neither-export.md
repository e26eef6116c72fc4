# One Ctrl-C left a folder with neither export

Found by a tester, a model. A signal while `export --force` renamed its files ended it at once, with the earlier export partly replaced.

**Cause.** The command stops listening for its last step, so that the step finishes. The handler took a closed channel for a second signal, and exited.

**Fix.** Only a second signal exits.

**Test.** The case of this name. **Cost.** None.
