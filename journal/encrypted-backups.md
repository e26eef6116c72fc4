# Encrypted backups

A backup was plain JSON with the authority's private key in it, so whoever read the backup share owned the site.
`leak-backup-holds-the-sites-secrets` shows that. These choices were made by reasoning, and none was timed against another.

| Question | Chosen | Against |
|---|---|---|
| Who encrypts | The command line | The API node. `GET /v1/backup` is documented as JSON, and a stolen admin token could change the recipient |
| Where the public key is | The client's configuration | The catalog, which would cover every admin's backups. An operator who had lost the secret would then go on making backups that nobody can open |
| No key, as after an upgrade | A plain backup, and a sentence that says so | A refusal, which stops a nightly job. A key made unasked, which is lost with the machine that it should have outlived |
| Where the plain text waits | A file in memory, since a download that is cut off starts again | A temporary file, whose blocks stay on the backup's disk |
| Kind of key | `age`'s post-quantum one | X25519 |

The first draft used X25519, so that `age-keygen` could make keys for upgraded sites. The library's 0.13 keeps that kind only for existing keys, and
plans to turn it off by default. Hence `site backup-key`. The library brings about 85 crates.

The cost is a new way to lose: a site whose only `admin.toml` was on its lost first node cannot open its backups. `site init` says to keep a copy,
and `site recover` needs neither. Three cases deleted the configuration before rebuilding a site, and now keep that copy.
