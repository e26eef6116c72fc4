# `gc` reported a loss when nodes could not answer

Found by the tester "storage", a model.

**How it showed.** With no room for marks, or with two nodes down, it said that chunks were on no node and voided every seal.

**Cause.** A chunk that nobody had vouched for was taken for missing.

**Fix.** It is missing only if every holder has said so. Otherwise the cycle does not reseal, and says why.

**Test.** `chunks_that_only_absent_nodes_have_are_not_called_lost` in `crates/collect/tests/cluster/promises.rs`.

**Cost.** While a holder is down, a cycle does not report a real loss in its partitions.

<!-- area: storage -->
