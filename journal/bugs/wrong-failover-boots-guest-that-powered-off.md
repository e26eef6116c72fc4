# A failover booted a guest that had powered itself off

**Found by** a tester (a model) of plans and protection.

**How it showed.** A batch VM that had been off for 30 s started at the standby.

**Cause.** Only a move asked the hosts which guests were off.

**Fix.** A link node asks the hosts of each flock that has copies, and the bulletin leaves those guests out. One counts only if its host reports no fault, at two looks in a row, since a disaster may kill guests first. A launch counts it as running at once.

**Rejected, unbuilt.** Hosts could record it in the catalog, but under hooks they too must poll, and would do so for flocks with no copy.

**Test.** The case of this name.

**Cost.** A status hook runs every 5 to 60 s for each such VM. A guest that went off less than two looks before the site was lost still boots.
