# The audit log misses what a plan moves

A tester, a model, moved a customer's flock by force, in a plan. The entry said `flock=plan`, and the customer's admin saw none.

**Cause.** Entries dropped lists of objects, and the routes of plans, quotas and grants were filed under no project.

**Fix.** Entries keep a plan's steps, and those routes are filed under the project that they name. The transaction that adds flocks to a plan also records them,
with the plan's author, and a search shows an entry for each in its own project.

**Not chosen.** Taking the flocks from the reply. A hang-up loses that, and an evacuation adds flocks later. Reading the plan's own items, which go with its job.

**Cost.** A table, `audit_plan`. The link nodes' logs have only the request's entry.

**Test.** The case of this name, and `wrong-audit-misses-what-an-evacuation-moves`.
