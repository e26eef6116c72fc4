# A block that had arrived waited on somebody else's read

Found by the tester `crashes`, a model. With the link cut, a small read of data that the site held took up to 26 s while
a larger read that covered it waited for the rest.

**Cause.** The host's cache joins a miss to a request that is under way, and that request waits and fails as a whole.

**Fix.** A read whose shared request fails or takes half a second, and has chunks that it does not need, asks for its
own. Reads of the same chunks still share that second request. Reads from the site are treated alike.

**Test.** `a_read_does_not_share_the_fate_of_a_larger_one`, in the disk crate.

**Cost.** Such a read still waits half a second. On a slow link a host may ask its site twice for a chunk; not measured.
