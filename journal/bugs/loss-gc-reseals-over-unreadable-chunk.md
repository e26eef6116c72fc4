# `gc` resealed a map over a chunk that no node could read

Found by a tester, a model. [Keeping copies that give I/O errors](loss-passing-read-error-deletes-every-copy.md) caused it, so 0.6.0 does not have it.

**How it showed.** `status` listed the snapshot as damaged, and a cycle then ran with no warning. The same image was imported again, was acknowledged, and could not be exported.

**Cause.** A node found the marked chunks that it lacks from its index alone. So the cycle resealed every page, and the import trusted those seals.

**Fix.** A copy that is set aside counts as missing, unless it reads when it is tried just before. It is still marked.

**Test.** The case of this name.

**Cost.** Up to three failing reads in each cycle, on a disk that has such copies.
