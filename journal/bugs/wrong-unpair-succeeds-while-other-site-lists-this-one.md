# `site unpair` could succeed while the other site still listed this one

It was known in 0.8.0 (K51).

**Cause.** Ending a pairing closes the connection, so the last call's answer is often lost. Any failure of that call was therefore taken for success, even if it never arrived.

**Fix.** The other site first stores that it agrees, and that answer must come. It then ends the pairing at the last call, or by itself after 10 s.

**Test.** Those in `crates/flock/src/unpair/parting.rs`. No case cuts the link between the two calls.

**What stays.** If the agreement's answer is lost for good, the command fails, and the other site ends the pairing alone. No exchange can rule out both.

**Cost.** One more round trip, and two commits.

<!-- area: homes -->
