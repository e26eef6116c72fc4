# A job's `link_bytes` is low after link nodes die

Not changed, and now in the manual. **Found by** a model's promise check of 0.9.0, in which one short job counted 10% less than had crossed.

**Cause.** Each link node counts in memory, and writes its counts to the catalog four times a second. A node that is killed takes the rest with it.

**Measured** on 0.9.0, for a copy of 64 MiB at 40 Mbit/s over two link nodes. The job counted 397 kB more than the data with no kill, 249 kB more with one, and 132 kB more with three.
So a kill cost about 100 kB, where a quarter of a second of one node is 625 kB. A job of a few seconds with several kills can lose a tenth that way.

**Why it is no fault to fix.** An exact count needs a catalog commit before each piece is stored, which puts the catalog on the data path. Nothing that keeps data or a quota reads this figure.
Writing it more often only shrinks the error, and costs commits in every transfer.

<!-- area: moves -->
