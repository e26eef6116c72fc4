# A refused copy of an arriving flock left its snapshot

A tester (a model) found it.

**How it showed.** A full site refused the copy, and `copy-…` stayed at its source.

**Cause.** An arriving flock is cut by the code of `snapshot`, which did not mark the result as the copy's own.

**Fix.** It does.

**Test.** The case of this name.

**Cost.** None.
