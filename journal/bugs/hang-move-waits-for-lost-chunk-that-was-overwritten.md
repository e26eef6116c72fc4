# A move waited for a lost chunk that the guest had overwritten

A tester (a model) found it.

**How it showed.** The source had lost a chunk under a patch, and nothing had noticed. The moved flock read whole, but its job stalled for good and `status` called it damaged.

**Cause.** A map still names what lies under its patches. A site sheds such chunks from its own states, but a job's round keeps the roots that it was sent with.

**Fix.** The destination of a stalled transfer sheds them from the round. If nothing else is lost, it fetches the rest by fingerprint, gives each waiting disk and snapshot its own shed root as a salvage would, and lets the job commit the round's.

**Rejected.** Having the source send a new round: none can follow a hand-over, and the disks made from the first would still name the chunk.

**Cost.** What is fetched that way is not coded against a basis.

**Test.** The case of this name.
