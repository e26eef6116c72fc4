# A salvage made holes of blocks under a patch that never came

**Found by** a model that read the code. East wrote three blocks, 4 MiB apart, and was lost before their patch had crossed. West had every other block from an earlier copy, yet all between the first and the last became holes.

**Cause.** The top page gives a patch's range and its number of blocks. Only the patch says which they are. No fix is possible in the salvage: any block of the range that it served from the
older snapshot might be one that the guest had overwritten and flushed.

**Fix.** A move [brings the changed pages as its guests start](../maps-before-a-hand-over.md), in one round trip that no cap holds up.

**Left.** A clone of a copy that is under way can still lack a patch. Its older blocks [stay pinned](loss-hole-over-compacted-blocks-never-fills.md), and fill the holes once any site has the patch.

**Test.** The case of this name.
