# `promote --force` took the flock of an unpaired site, which then ran it again

Found by [the simulation of four sites](../random-disasters.md), in seed 68.

**Cause.** A site that returns [asks only its partners](../asking-after-an-outage.md), and this one had none.

**Fix.** The promotion is refused until the two are paired again or the old home is given up. While a pairing is ending, it and a failover wait.

The home could instead hold back, after each outage, every flock that a former partner has a copy of. That also covers a copy of a copy, but every power cut would then need `site resume` for good. Refusing every home that is not paired would take away the fence by way of a common partner. So a home that was never paired with the promoting site stays in the limits.

**Test.** The case of this name, and a search in `restore_model.rs`.
