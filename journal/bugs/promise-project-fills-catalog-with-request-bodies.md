# A project can fill the catalog with the bodies of its requests

A tester, a model, padded `typed_times` and `match` to 8 MB. Nine requests added 72 MB to the catalog.

**Cause.** Receipts and jobs keep what was asked, and only the whole body had a bound.

**Fix.** The one reader of JSON bodies refuses a text over 4,096 bytes, and a list with over 32 repeats. What describes VMs has its own limits.

**Not chosen.** Keeping only a hash in receipts, which leaves jobs and refusals that quote the request.

**Test.** The case of this name.
