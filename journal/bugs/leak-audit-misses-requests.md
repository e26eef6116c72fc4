# The audit log missed refusals, and names sent in arrays

Found by the tester "access", a model.

**How it showed.** A chunked request that its role did not allow left no entry. A body sent as an array acted, and its entry had
no details.

**Cause.** Requests were recorded inside the layers that can refuse them. Serde takes an array for a struct, and the log reads
only objects.

**Fix.** An outer layer records any refusal that the inner one did not see. A body with an array in place of an object is refused
at any depth.

**Test.** `api_strictness::every_refusal_is_audited_and_entries_are_in_the_project_acted_on` and
`a_body_that_is_not_understood_whole_is_refused`.

**Cost.** Such refusals wait for a catalog write, and count towards the daily limit.

<!-- area: tenants -->
