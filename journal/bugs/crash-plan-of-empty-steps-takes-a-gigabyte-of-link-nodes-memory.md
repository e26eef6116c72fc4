# A plan of empty steps takes a gigabyte of a link node's memory

**Found by** a tester (a model), in the review of that bound. A body of 2.6 MB raised the peak by over 1,000 MiB.

**Cause.** The bound on parsed bodies counted a list as less than an object, but serde makes a whole step of `[]`.

**Fix.** A list counts as much as an object.

**Test.** The case of this name.
