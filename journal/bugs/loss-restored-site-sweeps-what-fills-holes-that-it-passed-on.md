# A restored site swept what filled holes that it had passed on

A tester (a model) found it by crossing salvage with other features on three sites.

**How it showed.** North was filling its holes from west's stand-in when west was restored and collected. All 16 MiB were lost.

**Cause.** The job that spares a partner's data after a restore looked only at wants that name a job. Holes that were passed on name none.

**Fix.** `needs::recall` opens their need again, if the site still has their origin. The partner records each stand-in that it hears of, and names it in its answer.
The job then fills the stand-in from the site's own storage, and only then lets a sweep run.

**Rejected.** Holding up every sweep until the partner has filled would stop collection for good if the first source is lost.

**What is left.** A stand-in that the partner never heard of cannot be rebuilt if the site had collected before its restore.

**Test.** The case of this name.
