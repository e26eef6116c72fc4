# A passing full disk takes a storage node down until it is restarted

Found by a tester (a model), in a recorded run of three sites whose disks another program filled for 10 s.

**The promise.** S16, S17 and S22: on a full disk reads, deletions and collection go on, a node is up again once its disk works, and the site becomes healthy after the fault.
`docs/internals/placement.md` says "A full disk is no fault".

**How it showed.** One node logged "the index is damaged, and will be rebuilt from the packs", with `StorageFull` as the cause, and counted as down from then on. The disk had room again
nine seconds later. Minutes later `status` still said "e1: down; start the node", though it ran. That happened once in about ten fills of a real ext4 disk.

The case leaves each of six idle nodes another number of free pages. Two or three of them went down in each run, and with three the catalog took no more changes: "too few storage nodes are up".
Nothing is lost, but only a restart of each node helps, and that reads all of its packs again. Nodes of one site tend to fill together.

**The cause.** `failure` in `crates/store/src/index.rs` lets `ENOSPC` pass only if `Errno::from_io_error` finds it. `lsm-tree` replaces its file `current` through a `tempfile::NamedTempFile`,
whose errors are wrapped with their path, and so have a kind and no number. If a checkpoint's table and version file fit and that last file does not, the index is marked `damaged`.

**Where else to look.** The other five numbers in `PASSING` are missed in the same way, so a moment at the limit of open files should do the same. `store/src/error.rs`, `catalog/src/server/file.rs`,
`host/src/lib.rs` and `host/src/placement/room.rs` also go by the number, and `store/src/marks.rs`, `store/src/unreadable.rs` and `host/src/agent/boot_files.rs` use such files.

**A fix to try.** Go by `ErrorKind` as well (`StorageFull`, `QuotaExceeded`, `OutOfMemory`, `PermissionDenied`). `EMFILE` has no kind, so better still, never take a failed *write* for damage: only a failed read or checksum.
Check that a checkpoint which failed at that last step can be repeated, and that the tree then opens.

<!-- area: storage -->
