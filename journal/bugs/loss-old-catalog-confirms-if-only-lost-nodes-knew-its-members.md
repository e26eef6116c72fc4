# An old catalog confirmed beside a restored one, if only lost nodes knew its members

**How it showed.** Node c of three was away while three more joined. The other two were lost, and c was restored behind a cut. The newer nodes' catalog went on.

**Cause.** No message passes between the two, so neither could stop the other.

**Fix.** The restore needs `--complete`, and is refused while the configuration's `urls` have a machine that it does not know. See [the decision](../blind-restores.md).

**Test.** The case of this name.
