# One Ctrl-C failed an import that had committed

Found by a tester, a model. A signal during the commit gave status 1 and no message, though the flock was made.

**Cause and fix.** Those of [the export](loss-one-ctrl-c-leaves-folder-with-neither-export.md). The import now waits for the commit's answer.

**Test.** The case of this name. **Cost.** If the site is silent, it takes a second Ctrl-C to leave.
