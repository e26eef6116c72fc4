# A misspelt `--project` made a whole-site command `done`

A model found it. `FLOCKSHIFT_PROJECT` also narrowed an evacuation without a word.

**Cause.** Only a pattern was checked for fitting nothing. For a failover, even a flock of the surviving site would do.

**Fix.** Any scope must fit a flock of the site in question. Reports say what they cover, and the command line says when the environment chose that.

**Test.** The case of this name.
