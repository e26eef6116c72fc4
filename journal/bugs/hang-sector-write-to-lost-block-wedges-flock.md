# A write to part of a lost block wedged its flock

Found by the tester `disks`, a model. Every fold failed, so all writes hung after 64 MiB. `stop --force` never ended,
and kept `restore` out.

**Cause.** A fold needs the rest of the block. Only arriving disks put such writes off, and a missing chunk counted as a
passing fault.

**Fix.** A fold that has met a missing chunk puts those writes off too. A fence reports the disk as damaged, keeps its
journal, and folds every other write into the root, so that `restore` salvages them. Once the chunk is mended, `stop`
loses nothing.

**Test.** `a_write_to_part_of_a_lost_block_holds_up_no_other_and_is_kept_until_that_is_mended`, in the disk crate, and
the case of this name.

**Cost.** While the block is lost, each fold is tried twice.
