# The audit log garbled names with combining signs

Found by a tester of the clients, a model. Two Thai names that differ in a tone mark had the same entry, and a search for either found nothing.

**Cause.** Names were widened to hold combining signs, and the audit log had its own copy of the old rule.

**Fix.** The log asks `Name` what a name may hold. No other copy of the rule was found.

**Test.** `cases/tenants/wrong-audit-misses-names-with-combining-signs.py`.

**Cost.** None.
