# A journal stayed in two racks after the third's restart

Found by a tester (a model) of storage and live disks. `status` said healthy, and the loss of a rack and one more node took flushed writes.

**Cause.** Only the placement of a new segment knew of racks. The writer, the janitor and `status` each counted copies in their own way.

**Fix.** `Spread` says what a set of nodes gives a segment, in copies and racks. The writer, the janitor, `status` and `ok-to-stop` all compare that with what the site could give. A node that fails during a placement is replaced from a rack that the segment lacks.

**Test.** [The case](../../cases/disks/loss-journal-stays-in-two-racks-after-a-racks-restart.py). In Rust, `a_segment_needs_as_many_copies_and_racks_as_the_site_can_give`.

**Cost.** Each open segment is judged once a second, from memory. A rack's return costs each written disk a new segment and a fold.
