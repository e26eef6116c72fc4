# A whole disk with a leftover GPT was called cut short

**Found by** a tester (a model).

**Cause.** Any GPT was preferred to the MBR.

**Fix.** Behind an MBR, a GPT counts only if that has a protective entry.

**Test.** The case of this name.
