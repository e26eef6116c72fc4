# A failover back was done over a flock that ran nowhere

A tester (a model) found it.

**Cause.** The returned site still listed the flock as its own, so it was no candidate, while it was held back for the lost site's answer.

**Fix.** Such a flock fails, with the command that starts it. The failover does not start it, since that gives up an unknown amount of work. My first fix also failed the flocks whose guests had run on through a pause, which another case caught.

**Test.** The case of this name.
