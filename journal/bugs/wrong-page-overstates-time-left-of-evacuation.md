# The page overstates the time left of an evacuation

A tester, a model, saw "2 min" with 34 s left, while 12 flocks crossed at 8 Mbit/s.

**Cause.** The bytes left [counted twice](wrong-page-counts-evacuation-twice.md). The pace was the sum of the open jobs' paces. Moves cross
in turn, so that forgot the finished ones and averaged in the waits of the rest.

**Fix.** The page follows one count, the server's `settled_bytes`, which finished jobs stay in. The fall of the bytes left would not do: a new job hides
it, and a cancelled one passes for progress. A row's own pace leaves out its wait for the link.

**Test.** The case of this name.
