# A slow basis was done without

**Found by** a study of crowded runs by a model: `a_clone_is_coded_against_its_base_without_being_told` failed 9 of 60. A dry run said 12 MB for a copy of under 0.2.

**Cause.** The source gave up reading a basis after 2 s, and sent the chunks whole. The limit was there because a page of the basis was read like a page that must exist, which waits for nodes that are down.
But a busy site is slow as well, and then sent the most bytes just when it could least afford them.

| Option | Result |
|---|---|
| Count the 2 s from the end of the chunks' own read | 1 of 56 still failed, in that study |
| Give up while any node is silent | Not built. In a site of 300 one nearly always is |
| Read the basis's pages as its data is read, and have no limit | Chosen |

**Fix.** Both time limits are gone. The ballot of each read decides, as for any chunk that can be done without: it waits for a node that answers, and not for one that is silent.

**Test.** That test, unchanged, [in crowded runs](../steady-ci.md).

**Cost.** A piece waits for a slow basis for as long as its nodes answer.

<!-- area: moves -->
