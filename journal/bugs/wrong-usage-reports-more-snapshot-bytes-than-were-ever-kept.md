# Usage reports more snapshot bytes than were ever kept

**Found by** a tester (a model). A project that never had over 5 MiB had a peak of 9.

**Cause.** Holdings are worked out backwards from a reading. A flock's deletion is an event and a new snapshot is none, so both seemed held together.

**Fix.** The peak comes only from what was seen at once: a reading, or one flock in an event. A flock's first snapshot is now an event too, so a site that had been empty no longer bills it for the 15 minutes before.

**Test.** The case of this name.
