# A standby that a third site has given up can fail over a flock which that site took

Open, with no fix possible. A model found it by reading.

**How it shows.** West is cut off. The operator calls it gone for good at north, pairs north with east and evacuates east there. Then the operator fails east over at west after all, and both run the flock.

**Cause.** `site unpair --force` ends north's promise, and west cannot hear of that.

**Why it stays.** [West sees just what it would](../failover-evidence.md#what-no-design-gives) if east and an unrelated north were both down, when the failover must go ahead. If north kept its promise instead, no flock of a standby that is truly lost could ever move there.
It takes a false word from the operator, as `--lost` for a running node does.

**Test.** The case of this name, which is expected to fail.

## Review

By a model that did not write the above. It read the code and the promises, and built none of these options.

The argument holds, as a conflict of promises. West receives nothing after the cut, so only these could help:

| Rule | What it breaks |
|---|---|
| A failover waits for every paired site | `failover-passes-over-unrelated-silent-site`. It is safe, but any unrelated outage would hold up a recovery, until the operator gave that site up too |
| West rules north out only while it reaches some other site | The same case, in which both of its partners are silent |
| North waits some time after `site unpair --force` | Nothing bounds when west fails over, so it would only narrow the gap |
| North goes on refusing that flock | A lost standby would bind it for ever, or a second flag would be the same word again |

It takes two commands with `--force` that contradict each other: one calls west gone for good, and the other is run there. The manual says never to fail over at a site that was given up.
