# A role sent as an object was missing from the audit log

Found by a tester of the clients, a model. `"role": {"admin": null}` made an admin, and the entry did not say which role.

**Cause.** Serde takes that form for a word. The check of a body's shape looked only for arrays in place of objects.

**Fix.** It also refuses an object where what was understood is a string.

**Test.** `cases/tenants/leak-audit-misses-words-sent-as-objects.py`.

**Cost.** None. The API's description never allowed that form.
