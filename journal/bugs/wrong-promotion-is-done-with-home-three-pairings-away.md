# A promotion was done while its old home, three pairings away, wrote on

Found by a model that followed up a lead. In a chain of four sites, with the old home cut off, the job ended at once.

**Cause.** The job waited only for its partners' notices. By the code, such a notice also counted as answered while its site was still fencing.

**Fix.** The job [visits every site](../canvass.md), and waits for any that is fencing.

**Test.** The case of this name. `relay_model.rs` catches both old rules, as `StopAtTwoPairings` and `IgnoreFencing`.
