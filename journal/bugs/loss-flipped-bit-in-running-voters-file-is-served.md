# A bit that flipped in a running voter's file was served

Found by a tester, a model. One voter of three had the flip, restarted and came to lead. `export` then wrote a short image and exited with 0. 0.6.0 does the same.

**Cause.** redb checks its pages only when it opens a file. A checkpoint copied the damaged row into a new page, with a fresh checksum.

**Fix.** `server/checked.rs` remembers a checksum of each block that is read or written, and fails a read that differs. The voter then stops before it
writes the copy.

**What lost.** A checksum in each row needs a new format, and misses rows that a damaged key hides. A digest of all rows leaves out the log and the vote.

**Test.** The case of this name, and `only_changes_from_elsewhere_fail_a_read`.

**Cost.** One checksum in memory for each 4 KiB of the file. At first it also [cost a lone voter its catalog](loss-flip-in-spent-log-entry-ends-lone-voters-catalog.md).
