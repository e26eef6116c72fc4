# A `stop` that fails for a silent host still ends a waiting copy

**Open.** Found by a tester, a model. As in [the stop that is refused for a client](promise-refused-stop-ends-waiting-copy.md), but a second VM's host is paused.
The stop fails after about 28 s, and the copy has failed too. The flock runs on, and the copy can be started again.

**Cause.** `foresee_refusal` asks all hosts under one timeout of 5 s, and takes the timeout for consent.

**Why it stays.** No fix was tried, for lack of time.

**Test.** The case of this name, which is expected to fail.
