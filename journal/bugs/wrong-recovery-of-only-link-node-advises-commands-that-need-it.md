# `site recover` on the only link node advises commands that need one

**Found by** a tester (a model) of the operator's tools. The node had lost its `--dir` while the other voters served, and was told to use `node remove` and `node join`.

**Cause.** The refusal assumed that the API still worked.

**Fix.** It also names the step that brings the API back: `site recover --lost` on a voter, which takes the link role.

**Test.** The case of this name.
