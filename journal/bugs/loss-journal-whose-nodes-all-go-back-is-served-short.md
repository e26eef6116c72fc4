# A journal whose nodes had all gone back was served short

**Found by** the reviewer of 0.10.0's promises (a model), from the limits.

**How it showed.** All three nodes came back with an earlier `journal` folder while the host was down. 7 of 8 flushed blocks read as older bytes, with no error.

**Cause.** Only the host and those folders knew where the journal ended.

**Fix.** Each node notes every flush in its own folder, unsynced, as a voter does. A copy that is shorter has no say in where the journal ends. It does not prove damage by itself, since the others may never have synced that far.
If that folder goes back too, nothing is left that knows: the only cure would be a commit to the catalog for each flush, and the catalog is on the same machines.

**Test.** The case of this name.

**Cost.** One cached write of 24 bytes for each flush, about 2 µs.
