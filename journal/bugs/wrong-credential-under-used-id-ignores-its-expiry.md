# A credential made under a used request id ignores its expiry

A tester, a model, ran `credential create --valid-for 1s` under an id that had made one with no expiry. It printed the old token, which never expires.
A chosen token that had expired or been revoked was likewise "created" again, and stayed dead.

**Cause.** A request passed for a repeat if the token's record had the same name, role and project.

**Fix.** The site keeps the lifetime that each was asked with, and that must match too. The expiry would not do, since it differs at each repeat.
A token that no longer works is given again only to the request id that made it. Of a record from an earlier release, it is known only whether it expires in time.

**Test.** The case of this name.
