# A refused `stop` ends a waiting copy

**Open.** Found by a tester, a model. With the link cut, `stop` [ends the copy's cut](hang-waiting-copy-blocks-stop-and-launch.md), and is then refused because a client is connected.
Nothing is lost, and the copy can be asked for again. That fix stays, since without it no `stop` or `launch` returned.

**Cause.** Only the hosts know whether they will refuse, so [the check that `launch` makes](promise-refused-launch-ends-waiting-copy.md) in the transaction does not serve.

**Not tried.** Asking the hosts before the cut is ended.

**Test.** The case of this name, which is expected to fail.
