# An evacuation gave the quota to low priorities after a silence

A tester (a model) found it. The destination was paused for the first 25 s.

**Cause.** A weighing that failed or timed out counted as "nothing is held back".

**Fix.** If the one destination is silent, the less urgent flocks are deferred, and are weighed once the most urgent are through. Weighing again until it answers would have left every row without its cause of stalling.

**Cost.** After such a silence the priorities go one after another.

**Test.** The case of this name.
