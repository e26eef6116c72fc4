# A backup rebuilt a site that was down, though the site had locks

**How it showed.** While a site's only link node was down, a machine with a copy of its records restored that copy. Newer locked snapshots were dropped.

**Cause.** Nodes let any holder of a certificate rebuild a site that did not work.

**Fix.** [A rebuild needs `node admit`](../backup-is-no-identity.md).

**Test.** The case of this name. `promise-one-admission-rebuilds-a-site` takes the way out.
