# A restore took back a catalog file that had been set aside

Found by a model that read the code. With a `catalog.unreadable-N` in the folder that could be read again, `site restore`
renamed it to `catalog.redb`, and then refused because the folder held a catalog. The operator had just moved that away.

**Cause.** A restore opened the folder as a starting node does.

**Fix.** It leaves such files where they are. `site init` still takes one back, and so refuses to found a site over it.

**Test.** `a_restore_leaves_a_file_that_was_set_aside_where_it_is` in `crates/catalog/tests/cluster/backup.rs`.

**Cost.** None.

<!-- area: catalog -->
