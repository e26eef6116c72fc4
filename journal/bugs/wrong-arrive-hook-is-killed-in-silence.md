# An arrive hook that was killed counted as having worked

Found by a tester, a model. A hook that needed 125 s never finished, and `show` gave no error. 0.6.0 has it too.

**Cause.** The end of its two minutes was taken for success.

**Fix.** It is a failure, as for the other hooks.

**Test.** The case of this name.
