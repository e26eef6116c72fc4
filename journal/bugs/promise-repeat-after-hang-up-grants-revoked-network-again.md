# A repeat after a hang-up grants a revoked network again

A tester, a model, hung up just as a grant committed. An admin revoked it, and the repeat under the same id granted it again.

**Cause.** A change to the site was recorded as done in a later transaction, which a hang-up or a crash prevents.

**Fix.** Each of a change's transactions already left a mark. For a change of one commit, that mark now means done. Nodes' actions, pairing and unpairing take several, and
a repeat must finish them. These also note which request last changed their node or site, and a repeat fails if that was another. A test in `once.rs` covers that.

**Not chosen.** Running the change apart from its connection, which does nothing for a crash.

**Test.** The case of this name.
