# The repeat of a finished import was refused once its network was revoked

A tester (a model) found it.

**How it showed.** A project imported a flock with a request id, lost the grant of its network, and repeated the request. It was told that the import was refused, though the flock existed.

**Cause.** The API checked the caller's grants before the request's earlier answer was looked up, both at the start of an import and at its commit.

**Fix.** A missing grant refuses only a request that has not acted. The other routes were read for the same mistake: each checks either the request alone, or inside the transaction that looks up the earlier answer.

**Test.** The case of this name.
