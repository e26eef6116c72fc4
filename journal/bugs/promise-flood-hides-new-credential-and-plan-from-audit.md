# A flood hides a new credential and a plan from the audit log

A tester, a model, made three credentials and ran three plans as a site's admin. After 54,000 refused requests the middle ones had no entry.

**Cause.** [The earlier fix](promise-site-credential-floods-out-its-audit-entries.md) told deeds apart by their route. These routes name their objects in the body.
So do deletions of snapshots. It also took a job that failed halfway for a refusal.

**Fix.** Two entries are one deed only if all but their times are equal. The first and last 100 of each stay for a week, and one of them counts those that were dropped.
Only `invalid`, `unauthorized`, `forbidden` and `not_found` are refusals. An entry now names what a `prune` or `rm` deleted, and a long list no longer crowds out its flags.

**Not chosen.** Adding the body's names to the route, which still loses the one request that had `force`, or a quota's new figure.

**Cost.** A site's operator can grow the log for a week with requests that differ. The catalog already keeps each request id for as long. A read-only token still cannot.

**Test.** The case of this name, and those of `audit/retention.rs` and `audit/entry.rs`.
