# A failed `stop` made a waiting VM forget whom it waits for

Found by a tester, a model. The VM gave the wrong reason for waiting, and ran early when its leader's agent restarted.

**Cause.** A shut-down deleted the list of awaited VMs as it began. When it failed, it brought back only the mark that the boot is put off.

**Fix.** The list stays until the shut-down has succeeded.

**Test.** The case of this name. **Cost.** None.
