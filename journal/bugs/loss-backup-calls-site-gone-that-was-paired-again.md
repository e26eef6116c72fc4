# A backup calls a site gone that was paired again

**Cause.** The backup's record of `site unpair --force` outranked what the nodes had seen, so the restored site did not ask the flock's new home.

**Fix.** The roster names the partners that are not gone, and overrules the backup. See [remembering pairings](../remembering-pairings.md).

**Test.** The case of this name.
