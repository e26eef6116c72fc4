# A renewal under a clock far ahead locked the site out

**Found by** a tester (a model) of the catalog. Once the clock was right, the new certificate was not yet valid.

**Cause.** Certificates began ten years before the issuer's clock.

**Fix.** They begin in 1970. Keeping the old certificate's start would have covered renewals, and not joins or restores. It costs nothing.

**Test.** The case of this name.
