# One passing read error made a node delete its flush log

Found by a tester (a model) of storage and live disks. After a power cut, flushed writes were gone for good, though no byte was damaged.

**Cause.** The replay asked only whether a segment's last record was whole. It moved the mark past the unread one, and took the log for spent.

**Fix.** The replay reads the segment's entries back, and the mark stops at the first gap. The log stays until there is none. How far the log shows a flush is told to a recovery apart from the mark, so that damage still cannot pass for a torn tail.

**Test.** [The case](../../cases/disks/loss-passing-read-error-deletes-flush-log.py). In Rust, `a_log_is_kept_until_each_of_its_records_has_been_read`.

**Cost.** A start reads what each logged segment has after its mark.
