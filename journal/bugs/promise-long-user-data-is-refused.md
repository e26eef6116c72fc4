# User data of over 4,096 bytes was refused

Found by a tester, a model. The manual allows 256 KiB.

**Cause.** The API bounds every text in a request. User data was listed with the exceptions, but that list is of objects.

**Fix.** It has an exception of its own.

**Test.** `templates-and-their-flocks-outlive-each-other` now gives 18 kB.

<!-- area: tenants -->
