# Audit entries were filed under the wrong project

Found by the tester "access", a model.

**How it showed.** With `--project acme` left over, a site admin's grant to another customer appeared in acme's log. A cancel of
acme's job without it did not.

**Cause.** The project came from the query, which the routes of the site ignore.

**Fix.** The route decides: flocks, imports, exports and credentials take the project that they work in, a job gives its own, and
the rest have none.

**Test.** `api_strictness::every_refusal_is_audited_and_entries_are_in_the_project_acted_on`.

**Cost.** A cancel reads its job once more.

<!-- area: tenants -->
