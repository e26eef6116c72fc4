# A lost node ousted its replacement

A tester (a model) found it while trying to break [enrolled keys](../enrolled-keys.md).

**How it showed.** After a restore, a new machine joined under the name of a node that was newer than the backup. When that one returned, the new one was revoked.

**Cause.** The name had two valid keys, and a returning node takes its own for the newer.

**Fix.** Such a name counts as taken until `node remove --force`.

**Test.** The case of this name.
