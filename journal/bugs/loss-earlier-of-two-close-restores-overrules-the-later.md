# The earlier of two close restores overruled the later

Suspected by a tester, a model, whose 14 runs lost nothing. Another showed it by having the earlier restore's voters die just before they stored the later catalog.
They came back first and elected a leader, and a flock that the later catalog had confirmed was lost.

**Cause.** They had taken up the later restore's term. [A voter knows such a term](../returning-voters.md) by a gain of a million, but while the counters are ahead of the clock, restores differ by only 1,000 a second.

**Fix.** A voter whose term is over 100 past its log asks the site's nodes for their latest restore before it stands. It does not stand if that lies between its log and its term.

**What lost,** by reasoning. A flat bound of 1,000 terms, which a long run of failed campaigns might reach, after which nobody could be elected. A step in microseconds, which puts the counters 57 years ahead each time.

**Test.** The case of this name. At first it could stop a node before that had heard of the first restore, and then met [another bug](hang-rebuilt-site-is-overruled-by-earlier-restore.md) in its set-up.

**Cost.** Up to 3 s before such a campaign. Voters that [reach no node that knows of the restore](loss-cut-off-catalog-node-confirms-after-restore.md) still cannot tell, and can then outrank it.
