# A forced cutover leaves autostart on for a domain that is named by its UUID

**Found by** a tester (a model). The cutover succeeded with no notice.

**Cause.** The given text was looked for among the names of persistent domains.

**Fix.** The domain is resolved to its UUID once, and `dominfo` says whether it is persistent and starts with its host.

**Test.** The case of this name.
