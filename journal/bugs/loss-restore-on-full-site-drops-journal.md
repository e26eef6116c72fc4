# A restore of the catalog on a full site dropped flushed writes

Found by the tester `operator`, a model. The last 12 MiB of a guest's writes could not be folded for lack of room. The
flock showed as stopped all the same, and a move left those writes behind and deleted them.

**Cause.** The job that confirms a restored flock swallowed the fold's error and cleared the flock's mode, which
everything else takes to mean that the roots are whole.

**Fix.** It keeps the mode. Whatever then needs the disks whole must fold them first, or fails with the cause. One
disk's failure no longer cancels the other disks' folds. See [unfolded writes](../unfolded-writes.md).

**Test.** The case of this name.

**Cost.** Such a flock shows as running until a `stop` works.
