# Two restores revived a pairing that had been ended between them

**Found by** a tester (a model) of restores.

**How it showed.** East was restored to before it met west, gave west up, and was restored from a newer backup. It trusted west again.

**Cause.** Only a pairing that the catalog had was recorded as withdrawn, and nodes remember nothing else.

**Fix.** A forgotten one is withdrawn too, by the fingerprint of its authority, which the roster has.

**Test.** The case of this name.

**What is left.** A site of which the nodes kept only the name is not covered. Nor is a grant that the restored catalog lacks, which was not tried.
