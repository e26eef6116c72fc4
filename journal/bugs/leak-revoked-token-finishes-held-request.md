# A revoked token finished a request that it had begun

Found by the tester "access", a model.

**How it showed.** An admin sent the head of a request, was revoked, and 40 s later sent the body, which made it a new admin
credential.

**Cause.** The token was looked up once, before a body that may take any time.

**Fix.** It is checked again when the body has arrived and the request has its turn, also for chunk traffic. Creating a credential
reads its caller in the same transaction.

**Test.** `api_strictness::a_token_that_is_revoked_while_its_request_arrives_does_nothing`.

**Cost.** A second catalog read for each request other than chunk traffic. Not measured.

<!-- area: tenants -->
