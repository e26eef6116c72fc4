# A restore revived a flock that had moved on to a third site

Found by a tester, a model. A flock went from east to west to north, and west deleted its snapshots. East, paired only with west, was restored and launched it. Its new term later fenced north. 0.6.0 has it too.

**Cause.** West kept no term for a deleted flock that had never been promoted, and never answered with a term that it had kept.

**Fix.** A site keeps the term when it deletes a copy of a flock that has moved twice or more. It answers a notice with a kept term that names a third site.

**Test.** The case of this name. The models have two sites, between which no answer changes.

**Cost.** One small record for good for each such flock. If the flock has since come back by another way, or was deleted at the third site, the restored one is a copy until it is promoted.
A copy that was deleted under 0.6.0 has left no term.
