# Blocks in a disk that only the destination holds cross again

Open. **Found by** reading the fix for [held blocks](promise-held-blocks-cross-again.md), whose entry has the options that lost.

**Cause.** The source searches for blocks in disks that it can read itself. The destination finds data only by whole chunks, and has no index of blocks.

**Test.** The case of this name.
