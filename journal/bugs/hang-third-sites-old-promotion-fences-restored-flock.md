# A third site's news of an old promotion fenced a restored flock

Found by a model that followed up a lead. A flock failed over and moved back, and its home was restored from a backup older than both. A third site had heard of
the promotion and not of the move. The flock was then a copy at every site.

**Cause.** The restored site passed over its own later term, which one partner told it, and gave way to the older promotion, which the other did.
Passing promotions on, which is new in 0.7.0, gives that term even to sites that never had the flock.

**Fix.** It [judges third sites' news by the latest](../hearsay.md), once every partner has answered.

**Test.** The case of this name, `only_a_later_hand_over_to_here_outweighs_a_third_sites_news`, and `relay_model.rs`, which catches the old rule as `HeedHearsay`.
