# Many written disks used up a node's descriptors

Found by a tester (a model) of size and load. The site stayed down after the load had ended.

**Cause.** Each segment kept its file open, and the folds that would have freed them needed files too.

**Fix.** Segments keep a quarter of the process's limit, and further ones are opened for each use. The kernel may forget a failed write-back of a file that nobody has open, so their syncs read the entries back.

**Test.** [The case](../../cases/disks/hang-many-written-disks-use-up-storage-descriptors.py). In Rust, `a_segment_without_a_descriptor_syncs_only_what_reads_back`.

**Not taken.** Refusing further segments would let busy disks keep all others from writing.

**Cost.** Beyond that quarter, an open and a close for each request.
