# A queued copy was admitted by a basis that was gone

A tester (a model) found it while trying to break this release's fixes of admission.

**How it showed.** Its basis was deleted and collected while it waited. It was admitted as 1 MiB, and filled the site.

**Cause.** Bases are no longer pinned, but admission still counted on those of the offer.

**Fix.** It chooses them again. One that is deleted after admission can still make a transfer need more than it reserved.

**Test.** The case of this name.

**Cost.** None.
