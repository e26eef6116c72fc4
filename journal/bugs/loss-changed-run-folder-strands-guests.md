# A host must keep its guests when its run folder changes

It changes `--run-dir` twice, where that bug's case moves the data folder.

**Cause and fix.** This is a further case for [the entry that has both](loss-moved-data-folder-boots-second-guest.md).

**Test.** [The case of this name](../../cases/guests/loss-changed-run-folder-strands-guests.py).
