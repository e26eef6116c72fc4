# A third site's old news fences a restored flock that came back by `promote`

**Open.** Found by a tester of [the fix for a move back](hang-third-sites-old-promotion-fences-restored-flock.md), a model. The third site was down for the second promotion.
The flock is a copy everywhere until it is promoted again.

**Cause.** A restored site's own promotions [outweigh no news](../hearsay.md). A term does not say whether an operator made it, or a confirmation that lacked a forgotten site's word.
Trusting the second kind would revive a flock that has moved away.

**Not tried.** Marking an operator's promotions in every letter and record that carries a term.

**Test.** The case of this name, which is expected to fail.
