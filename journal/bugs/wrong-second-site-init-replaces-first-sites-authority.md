# A second `site init` replaced the first site's authority file

A tester (a model) found it. The first configuration then got `BadSignature` from its running site.

**Cause.** `SITE-ca.pem` was written whatever it held.

**Fix.** If that file has another authority, the new one's name includes its fingerprint. A refusal would have stopped the rebuilding of a lost site, whose old file is usually still there.

**Test.** The case of this name.
