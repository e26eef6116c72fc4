# A revoked token could work out its successor

Found by the tester "access", a model.

**How it showed.** A token made with `--request-id rotate-1` was computed offline from the revoked one.

**Cause.** So that a repeat gave the same token, the client derived it from the caller's token and the request id alone.

**Fix.** With a request id the site makes the token, from the caller's secret and a random salt that the catalog keeps. Without
one the client picks it at random. Replacing the secret at each repeat was rejected, since a repeat would then break the token
that is in use. A caller whose token still works can repeat the request and see the new token.

**Test.** `api_strictness::a_repeated_creation_gives_the_same_token_which_only_the_site_can_make`.

**Cost.** A new table, `credential_salt`. `token` is optional in the request. `--request-id` here needs a site of 0.7.0.

<!-- area: tenants -->
