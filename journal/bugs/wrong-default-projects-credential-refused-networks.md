# A credential of project `default` was refused networks

Found by the tester "access", a model.

**How it showed.** Its import was refused, and its `network ls` was empty.

**Cause.** One caller of the check made the exception, and the other did not.

**Fix.** The check and the list make it themselves.

**Test.** `api_strictness::the_default_projects_own_credential_may_use_every_network`.

**Cost.** None.

<!-- area: tenants -->
