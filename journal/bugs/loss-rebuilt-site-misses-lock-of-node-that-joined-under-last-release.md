# A site that was lost under 0.8.0 and rebuilt under 0.9.0 missed a newer node's lock

**Found by** a model that read [the first fix](loss-rebuilt-site-does-not-hear-lock-that-newer-node-keeps.md). `rm` deleted a snapshot whose lock a running node kept.

**Cause.** No node had signed for that one, so it had only its certificate, as a thief with a backup has.

**Fix.** A catalog records that all newer nodes have references. One that is restored from a backup without that record takes locks and revoked credentials on a certificate alone, as 0.8.0 did, until the operator's first `gc`. It admits no key so.

**Test.** The case of this name.

**Cost.** In that time a stolen backup can add locks and revoke credentials. It could have rebuilt the whole site just before.
