# A failover trusted a restored site that had passed the flock on

**Found by** a tester (a model) of restores.

**How it showed.** A flock went from east through north to south while west was cut off. North was restored to before that, and told west's failover that it knew nothing of the flock. West and south both ran it.

**Cause.** A failover took any answer as complete. A census does not, and asks a restored site's partners too.

**Fix.** If a partner that the flock could have reached has been restored, each of its own partners must be paired with this site, and so be asked, or be given up.

**Option that lost, unbuilt.** Asking by way of north: a detour reaches only sites that are paired with the sender.

**Test.** The case of this name.

**Cost.** It holds however old the restore is, since a standby does not record which copies came after it. That takes four sites which are not all paired, and the dry run says so once it has heard of the restore.
