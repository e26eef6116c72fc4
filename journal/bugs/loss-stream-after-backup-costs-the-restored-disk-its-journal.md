# A stream after a backup cost the restored disk its journal

**Found by** the reviewer of 0.10.0's promises (a model), from the changelog.

**How it showed.** After 48 MiB of large writes and a restore of the catalog, the disk lacked even a write that was flushed before the backup. 0.9.0 kept both.

**Cause.** Nodes drop a stream's entries once they are folded. The backup's root needs all of them, and a journal with a hole was given up whole.

**Fix.** A backup tells the storage nodes to keep the folded entries of their present segments. Taking only the entries before the hole was the other choice, but it loses all later flushes.

**Test.** The case of this name.

**Cost.** After a backup, each disk's present segment writes streams to disk as 0.9.0 did, for up to 320 MiB. A backup makes two calls to each storage node.
