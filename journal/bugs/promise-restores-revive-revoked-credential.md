# Two restores revived a revoked credential

**Found by** a tester (a model) of restores.

**Cause.** A backup that was too old to list the credential got no record of its revocation. A node that joined then never learnt of it, and restored a newer backup.

**Fix.** A restore stores every revocation that the nodes remember.

**Test.** The case of this name.
