# An evacuation trusted the dormant need of a silent site

A tester (a model) found it while trying to break [another fix](loss-source-frees-what-newer-backup-of-restored-site-needs.md).

**How it showed.** It was `done` while a partner that was down lacked 16 MiB.

**Cause.** The need had been marked dormant before the partner's second restore.

**Fix.** The evacuation passes such a need over only on a fresh answer.

**Test.** The case of this name.
