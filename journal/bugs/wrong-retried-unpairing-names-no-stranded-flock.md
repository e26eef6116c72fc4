# A repeated unpairing named no stranded flock

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The reply to `site unpair --force` was lost. The command asked again, and said that the sites had not been paired.

**Cause.** The report was only in the memory of the first request.

**Fix.** The transaction that ends the pairing stores the report under the request's id. Later steps add to it, and a repeat gets all of it.

One run in ten then failed as unavailable. Ending a pairing marked it as changed by nobody's request, so a repeat whose first transaction did that took itself for overtaken. Only a call with no id leaves that mark now.

**Test.** The case of this name.

**Cost.** One record for each site that was ever unpaired. If the link node dies halfway, the schedules that it had just ended are not named.
