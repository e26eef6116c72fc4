# A host that could not reach the catalog's leader stalled its guests

Found by the history tester, a model. One path was cut, from a host to the node that led. Its guests' writes waited for
as long as that lasted.

**Cause.** Clients talked only to the leader, and the voters had no reason to elect another.

**Fix.** When for 2 s only followers name the leader, a client sends its calls through one of them
(`client/detour.rs`). A passed-on commit that gets no answer counts as unanswered, and its id keeps it from being
applied twice.

**Test.** `clients_go_on_when_they_cannot_connect_to_the_leader`, in the catalog's simulation, which goes on to other
faults with the cut in place.

**Cost.** A new call, `catalog.relay.v1`, and a second hop while the cut lasts. The node shows as down meanwhile, so new VMs go elsewhere.

A second reader found that the quick test covers only part of the cause, so `cases/catalog/hang-host-cut-from-catalog-leader.py` stays too.
