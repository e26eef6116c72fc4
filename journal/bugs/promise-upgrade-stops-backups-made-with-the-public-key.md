# The upgrade stopped backups that are made with the public key

A tester (a model) found it. The old file could not be shown to be this site's.

**Cause.** A backup from before 0.10.0 names its site only to the secret key.

**Fix.** A machine with no secret key keeps such a file as `FILE.before-0.10`, and goes on.

**Test.** The case of this name.
