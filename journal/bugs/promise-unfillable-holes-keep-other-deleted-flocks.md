# Holes that could not fill kept other deleted flocks

A tester (a model) found it while trying to break [another fix](loss-site-frees-what-its-own-holes-need-once-partner-is-restored.md).

**How it showed.** Twenty cycles freed nothing of a flock that had been deleted, and was whole elsewhere.

**Cause.** Any holes of doubtful history kept every need of the site.

**Fix.** Holes keep the need of the job that left them. A site now takes on the debts of earlier salvages too, so it knows that job.

**Test.** The case of this name.
