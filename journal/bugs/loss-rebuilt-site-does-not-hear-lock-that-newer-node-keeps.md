# A rebuilt site did not hear of a lock that a newer node kept

**Found by** a tester (a model) in the new [enrolled keys](../enrolled-keys.md). After `site init --backup`, `rm` deleted a locked snapshot, though a running node had the lock in its folder. No release has this bug.

**Cause.** That node had joined after the backup, and the restore reached no node that knew its key. As a stranger it could not report.

**Fix.** A join leaves the enrolling node's signature for the new key in `references.json`. A node that is refused shows it, with what it remembers.
A restored site takes the locks and revoked credentials if the signer is enrolled, or is an earlier machine with the hearing node's name. The node itself must still join again.

**Failed attempt.** At first no signer counted, since a rebuild revoked the lost key without recording its name. It records that now.

**Options that lost, unbuilt.** Hearing any certificate would let a stolen backup lock a working site for good. Admitting whoever has a reference would let the lost machine sign itself back in.

**Cost.** That lost machine can add locks and revoke credentials. A refused node calls its peers every 2 s.

**What is left.** The lock counts only once the node has found the site. Ended pairings and grants are heard only when it joins again.

**Test.** The case of this name.
