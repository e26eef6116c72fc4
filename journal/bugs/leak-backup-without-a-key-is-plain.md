# A backup without a key was plain

**How it showed.** With no `backup_key`, `site backup` wrote the authority's key in the clear. `GET /v1/backup` always did.

**Cause.** The command encrypted, and only if it had a key.

**Fix.** The API encrypts, and both refuse without a key unless a plain backup is asked for. Leaving the secret out in silence lost, since a script would then store backups that cannot rebuild a site.

**Test.** The case of this name, and `leak-backup-from-the-api-is-plain`.
