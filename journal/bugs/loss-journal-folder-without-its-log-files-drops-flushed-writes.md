# A journal folder without its log files dropped flushed writes

**Found by** a model that studied the losses of 0.9.0. After a power cut and the loss of the files `journal.*`, 40 flushed blocks were stale and `status` was `ok`.

**Cause.** The marker that said that the log was needed lay beside the log, and went with it.

**Fix.** [Each segment's mark names the log](../segments-name-their-log.md). The disk is refused until the log is back.

**Test.** The case of this name, and the property `a_segment_is_whole_or_in_doubt_whatever_befalls_its_log`.
