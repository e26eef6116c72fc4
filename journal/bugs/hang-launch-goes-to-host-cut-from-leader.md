# VMs were placed on a host that the link node could not reach

Found by the recovery tester, a model. The link node also led the catalog. `launch` stalled, and `status` saw no
problem. The fix of `hang-host-cut-from-catalog-leader` caused it.

**Cause.** Heartbeats took the detour too, so the host was up.

**Fix.** They go only to the leader. The host shows as down, and its guests' writes still reach the catalog.

**Test.** `clients_go_on_when_they_cannot_connect_to_the_leader`.

**Cost.** A storage node that stays cut from the leader for 10 minutes is replaced, as in 0.6.0.
