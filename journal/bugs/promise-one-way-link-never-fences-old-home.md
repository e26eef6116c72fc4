# Over a one-way link, the old home was never fenced

Found by a tester of the restore fixes, a model. West could not dial east, and promoted the flock. East's copy kept reaching west, and both sites went on confirming writes.

**Cause.** [Since a promotion can be taken back](promise-earlier-promotion-beats-later.md), a job's letter is turned away with no term until the promoting site's own notice has been answered.

**Fix.** The answer now asks for a new notice. The old home sends one, which makes the promotion final, and is fenced by its answer.

**Test.** `cases/homes/promise-one-way-link-never-fences-old-home.py`.

**Cost.** One more round trip. An old home that runs 0.6.0 sends no such notice, and needed [a fix of its own](promise-one-way-link-never-fences-last-release.md).
