# A restore revived a pairing that the other site had ended

**How it showed.** East unpaired west while west's `--dir` was full. West lost its catalog, was restored, and trusted east again.

**Cause.** West recorded the withdrawal as it ended the pairing, which closes the connection that could report a failure to store it.

**Fix.** West's nodes store it [before west agrees](../final-unpairing.md). An earlier entry held that this needs a record to undo it. It does not, since a stray withdrawal costs only a `site pair` after a restore.

**Test.** The case of this name.
