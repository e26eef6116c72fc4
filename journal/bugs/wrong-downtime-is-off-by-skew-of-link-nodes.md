# `downtime_s` was off by the skew between link nodes

Found by a tester, a model. With one clock 30 s ahead, moves of 0.1 s gave -29.96 or 30.04. 0.6.0 has it too.

**Cause.** The node that took the hand-over dated the stop, and the job's runner dated the launch.

**Fix.** The job records whose clock dated the stop. The runner reads that clock while it launches, and allows for the difference.

**Failed attempt.** At first the corrections for a held-up hand-over still compared readings of different nodes, and the case failed now and then. Each reading now names its node.

**Test.** The case of this name.

**Cost.** One call within the site. If that node has just failed, the launch is recorded up to 2 s later, and the skew stays in the figure.
