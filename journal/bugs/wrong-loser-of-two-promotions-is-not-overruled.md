# The loser of two promotions was not overruled

**Found by** a tester (a model) of the fixes to pruning and fences.

**How it showed.** `restore --before` put back what the fenced one of two promoted sites had written.

**Cause.** Both terms had the same count of promotions, and a fork recorded no more.

**Fix.** A fork records its home too.

**Test.** `cases/homes/wrong-loser-of-two-promotions-is-not-overruled.py`.

**Cost.** None measured.
