# A restored site stopped answering for holes that it had passed on

A tester (a model) found it by crossing salvage with other features on three sites.

**How it showed.** In a chain of three sites, the middle one was restored and deleted its copy. The first then freed all that the third lacked.

**Cause.** The restore forgot the need, so the middle site told the first that nothing was wanted.

**Fix.** [The need is recalled](loss-restored-site-sweeps-what-fills-holes-that-it-passed-on.md), with the debts that tie it to the first source. Until then the site's answers [end no need](loss-source-frees-what-newer-backup-of-restored-site-needs.md).

**Test.** The case of this name.
