# Any machine of a member's name could vouch under a first roster

**Found** by reading, after [the same in a restore](wrong-rebuilt-site-calls-snapshot-on-unknown-nodes-lost.md).

**Cause.** A first roster had no key for a node until that announced itself, which one that is down since an upgrade never does. A machine that took its name in a restored catalog has promised nothing until it first hears from that. Meanwhile it could vouch for the old catalog, whose commits would be lost. The model shows this loss with `Without::KeysInTheRoster`, but took every roster to have keys.

**Fix.** The leader fills a first roster's keys from the enrolments, which every release has kept. Only a member with no enrolment is still known by name, as in the catalog's own tests. Refusing that one would stop a site for good.

**Not at fault.** `Restore::judge` meets a member without a key only if that was silent at the fence, which had enough nodes without it.

**Test.** `only_the_enrolled_machine_vouches_for_a_node_that_has_never_announced_itself`.

<!-- area: tenants -->
