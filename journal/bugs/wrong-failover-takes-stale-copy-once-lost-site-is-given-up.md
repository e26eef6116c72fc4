# A failover took a stale copy once the lost site was given up

A tester (a model) found it.

**Cause.** Giving the site up ended its schedules here, and with them the knowledge of the other standby.

**Fix.** Keeping the schedule would have mended this route alone, and not that of a site which never heard of the new standby. So each site's answer to the census now has the copy that a failover would take there, and a flock fails if another's is later. A site that would skip the flock offers nothing, so two never wait for each other.

**Test.** The case of this name, and a search in `restore_model.rs`.
