# A returned site undid a failover at a restored standby

A tester (a model) found it. East fenced west, and served its disks from before the loss.

**Cause.** A restore raises a term to its site's epoch, and two sites' epochs have no order.

**Fix.** While a failover's promotion is open, a higher term of the lost site is first questioned. If that site says that it has had the term since before an outage, the standby raises its own above it, once. See `homes/outbid.rs`.

Always outbidding would overrule a later `promote --force` at the returned site, and two sites that had failed each other over would outbid each other for ever. If the question gets no answer the higher term wins as before, with the other's writes saved.

**Test.** The case of this name.
