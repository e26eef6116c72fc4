# A restore revived a revoked token

Found by the leads tester, a model. An admin's token that was revoked after the backup exported a flock.

**Cause.** Revocations were kept only in the catalog.

**Fix.** Every node keeps the keys of revoked credentials, and revokes them again. `site restore` names those that it
brings back. If no admin is left it prints a new token, or the fix would lock the operator out.

**Test.** `cases/tenants/leak-restore-revives-revoked-token.py`, and
`a_site_whose_admins_were_all_revoked_since_the_backup_gets_a_new_one`.

**Cost.** Every node mirrors the credentials, which hold only hashes. Withdrawn network grants and replaced pairings are
not remembered.
