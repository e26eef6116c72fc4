# A third site's old news fenced a restored flock that came back by `promote`

Found by a tester of [the fix for a move back](hang-third-sites-old-promotion-fences-restored-flock.md), a model. The third site was down for the second promotion.
The flock was a copy everywhere until it was promoted again.

**Cause.** A restored site's own promotions [outweigh no news](../hearsay.md). A term does not say whether an operator made it, or a confirmation that lacked a forgotten site's word.
Trusting the second kind would revive a flock that has moved away.

**Fix.** The restored site asks the home that the news names. If that was still the home, under that very term, when it gave way, it has handed the flock to nobody, and the news is passed over.
It answers with what it keeps for [a promotion's job](../canvass.md), so no letter or record changes.

**Test.** The case of this name, and `relay_model.rs`, where `TrustOwnPromotions` gives two homes without that answer.

**Left open.** [A home that cannot say so](hang-far-sites-old-promotion-fences-flock-that-was-promoted-back.md).
