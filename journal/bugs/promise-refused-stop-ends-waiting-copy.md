# A refused `stop` ended a waiting copy

Found by a tester, a model. With the link cut, `stop` [ended the copy's cut](hang-waiting-copy-blocks-stop-and-launch.md), and was then refused because a client was connected.

**Cause.** Only the hosts know whether they will refuse, so [the check that `launch` makes](promise-refused-launch-ends-waiting-copy.md) in the transaction did not serve.

**Fix.** A stop that is about to end a cut first asks the hosts of its VMs. Any answer but that refusal, or none in 5 s, lets it go on.

**Test.** The case of this name.

**Cost.** Such a stop takes up to 5 s longer. One that is accepted ends the cut even if a guest then ignores it.
