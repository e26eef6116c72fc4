# What a failover may take

Three bugs had one shape: a failover acted on a silence that was old, was its own node's, or was another site's than the operator had given up.
The options below were reasoned through, and built only where that is said, or chosen.

## Is the named site down?

| Option | Verdict |
|---|---|
| Ask for 8 s before each promotion | Flocks begin 128 at a time, so 1,000 would wait 64 s in all |
| Keep the finding for some seconds, and then ask for 8 s again | The failover would stand still for much of its time, and still act on an old finding |
| A short question before each promotion | A slow site that has returned passes for a dead one |
| **Ask twice a second for as long as the failover needs to know** | Chosen. The last 8 s are always at hand, so a promotion waits for nothing |

The watcher reads its own catalog beside each question. A gap of over 2 s between two such answers starts the 8 s again, which covers a node that was
paused or cut off. The promotion's transaction checks the finding once more as its last step. The node that admitted the failover runs it, so that the
watch goes on unbroken.

A site that returns within about half a second and a round trip of a promotion is still overruled. So is one that is alive behind a cut link. No question
can rule those out, and the later writes are kept as `fenced-…`.

## May a silent third site have the flock?

From the standby, "east died while north was down" looks exactly like "we were cut off, and east evacuated to north". So silence proves nothing of a site
that east could reach.

| Option | Verdict |
|---|---|
| A move to a third site first tells the standby | An evacuation must work while the standby is down, and then the standby has heard nothing |
| Every paired site must answer | Safe, but a site that the lost one was never paired with would hold up a disaster's recovery |
| Store each partner's pairings in the catalog | A standby that was down while the other two were paired would trust the old list |
| Each link node keeps a call open to each partner, which answers at a change | Built, and taken out. An open call is probed, so an idle link never fell quiet, and the tests that count its bytes timed out |
| **Partners tell of each pairing, and a link node trusts the record once it has asked for itself** | Chosen. A node that has heard nothing suspects every site |

What remains is a pairing that is made, and used for a move, while a running standby can reach neither site. The standby then knows no more than it does of
a site that it was never paired with. [That bug is open](bugs/loss-failover-trusts-pairings-heard-before-a-cut.md).
