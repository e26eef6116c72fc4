# Old news of an unpaired site's promotion fences a restored flock that was promoted back

**Open.** It is what [the fix for a paired site](hang-old-promotion-fences-restored-flock-that-was-promoted-back.md) leaves, as the model that made it found. The flock is a copy everywhere until it is promoted again.

**Cause.** The restored site asks only a paired site whether it gave way. By the code, the news also stands if that site had moved the flock on, has heard of a further promotion, or runs 0.6.0.

**Tried, in the model only.** Passing the news over whenever its home knows of a later term of the restored site. That is `TrustOwnPromotions` in `relay_model.rs`, and gives two homes.

**Not tried.** A [canvass](../canvass.md) of all sites for the last home.

**Test.** The case of this name, which is expected to fail.
