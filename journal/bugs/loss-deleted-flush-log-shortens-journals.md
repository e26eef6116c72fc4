# A deleted flush log shortened journals unnoticed

Found by a model that read the code, and then shown by this case. After a power cut and the deletion of `journal.flushes`, the disk was served without any of its last forty flushed writes.

**Cause.** A node makes its log only after 32 small flushes, so a start took a missing log for one that had never been made. The segments' own marks are behind the log, so what was missing passed for a torn tail.

**Fix.** The empty file `journal.logged` is made durable before the log's first record, and deleted once no segment needs the log. A start that finds it and no log treats the log as damaged throughout.
Its name is one that `journal.flushes*` does not match.

**The same mistake elsewhere.** While a log that was kept for some segments was gone, the node made a new one after 32 flushes, and with it deleted the list of those segments. It now makes none until they are settled.

**Test.** The case of this name, `a_log_that_is_deleted_is_missed_unless_its_node_was_closed` and `no_new_log_takes_the_place_of_one_that_is_missed`.

**Cost.** A node cannot tell a kill from a power cut. So if the log is deleted after a kill, on every node of a segment, the disk is refused although nothing was lost. Two more syncs when a log is made, and one when it is dropped.

**Left.** Deleting both files is like putting an older disk into the node, which only other nodes' copies can show. So is deleting a log of 0.8.0 before the first start of this release.
