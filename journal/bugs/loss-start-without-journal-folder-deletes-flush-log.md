# A start without the journal folder deleted the flush log

**Found by** the tester of guests' disks and storage (a model).

**How it showed.** After a power cut the node started once without the folder. With the folder back, the disk was damaged for good.

**Cause.** The start made an empty folder. With no segment in doubt, it took the log for spent.

**Fix.** That start is refused. An empty mount point or one missing file looks like deleted segments, so the log and any parts are also kept until the catalog does not list their segments. See [the decision](../files-that-are-away.md).

**Test.** The case of this name, and `a_log_is_kept_for_a_segment_that_is_away`.

**Cost.** After most restarts, small flushes take two syncs until the node has read the disks' records once, which is 3 to 8 s.
