# A host that woke answered reads with stale data

**Found** once by a tester (a model). With the case, all 16 queued reads gave the bytes from before the new host's write.

**Cause.** A read needs no other node, and the notice that the disk was taken came later than the reads that had queued up.

**Fix.** A host notices a gap of 2 s in its own clock. Each disk's next read then waits for a look at its record, for 10 s from the waking at most.

**Why not a lease.** That would also cover a host that is cut off. But a host cannot tell that from an outage of the catalog, in which every guest of the site would then stop reading.
An old host serves only its own machine, confirms no write, and shows the disk as its guest left it. This is among [the limits](../../docs/limits.md).

**Test.** The case of this name.
