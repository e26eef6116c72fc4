# A salvage makes holes of blocks under a patch that never came

Open. **Found by** a model that read the code. East wrote three blocks, 4 MiB apart, and was lost before their patch had crossed. West had every other block from an earlier copy, yet all between the first and the last became holes.

**Cause.** The top page gives a patch's range and its number of blocks. Only the patch says which they are.

**No fix is possible in the salvage.** Had east written another block of that range instead, west would hold the same bytes but for fingerprints, and those cannot be undone. So any block of the range that it served from the
older snapshot might be one that the guest had overwritten and flushed. That is a wrong answer, where a hole is an error. The case checks for both.

| Option, unbuilt | Why it lost |
|---|---|
| Hand over only once all patches have crossed | The guests stay down meanwhile, and a leaf that has not come costs its 4 MiB in the same way. `--when complete` gives this today |
| List each patch's spans in the top page | A new page format, and still 4 MiB for each written block |

The older blocks [stay pinned](loss-hole-over-compacted-blocks-never-fills.md), and fill the holes once any site has the patch.

**Test.** The case of this name.
