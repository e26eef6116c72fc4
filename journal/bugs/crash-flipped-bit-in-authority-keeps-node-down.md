# One flipped bit in `authority.pem` kept a node down

Found by a tester, a model. 0.6.0 has no such label.

**How it showed.** The node refused its own disk as that of an earlier site, and advised a restore or emptying the folder.

**Cause.** The label counted as sound if it was valid base64.

**Fix.** It is sound only if the certificate's own signature holds, and otherwise is written anew. Sound labels are compared by
their keys, since the signature does not cover every bit of the file.

**Test.** `cases/tenants/crash-flipped-bit-in-authority-keeps-node-down.py`, and `no_flipped_bit_makes_an_authority_pass_for_another` in `rpc`.

**Cost.** An earlier site's folder whose label is damaged is taken for this site's, as is one without a label.
