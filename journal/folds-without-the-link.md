# Folds without the link

## The problem

The manual says that an arriving disk goes on taking writes with the link cut. Two cases showed that it did not: the top page ran out of room for
patches after 770,000 scattered writes, and a disk with holes stopped at its first fold, which rewrote the leaves of the mask.

## The options

Only the last was built, so the others have no measurements.

| Option | Why it lost |
|---|---|
| Longer patches, and 2,000 of them | No change of format, but it only puts the stall off to about 6 million writes |
| Let the journal grow | A host keeps every unfolded write in memory |
| Fetch every leaf before the hand-over | It adds to every move's time, in proportion to the flock's size |
| A second map of the writes, over the root, until the link returns | It would also end the waits for a top page and beyond 65,536 partly written blocks. But cuts, fences, salvage, restores and resizing all take a disk for one root and a journal |
| Lists of patches, and patches on masks | Chosen. Only readers of maps change |

## Lists

A list is a branch with patches and no children, so collection and `verify` walk it unchanged. `tree::repatch` makes lists when more than 2,000 patches
are left, and `tree::patch_refs` takes them apart, so no writer knows of them. A disk whose leaves can be read never has one.
The readers that go down a map by themselves had to learn: the link's sweep, survey and estimate, an export, a salvage, and a read of an arriving disk.

A fold used to push every patch beyond the limit at once. It now pushes about twice what it adds, and merges no run of over a million changes, which bounds its memory.

## Masks

A mask's count of blocks is what `missing_bytes` reports, and patches spoil it. So a fold still rewrites the leaves if it can read them without the link.
Otherwise it adds a patch, and the next filling or salvage puts all patches into the leaves.

The first version put them in by closing what they close, as if a patch could only take marks away. But a salvage drops a leaf that is missing, and the patch over it
then holds the only marks of a block that was written in part. The property test of a second salvage read zeros there.

## What still waits

A disk whose top page has not come, and one with more than 65,536 sectors written into blocks that have not.
