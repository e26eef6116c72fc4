# A stop waited behind a launch that had no room

**Found** by reading.

**Cause.** A launch, or a move that has been handed over, keeps its flock's lock while it waits for a host with room. A plain `stop` queued behind it for as long.

**Fix.** The stop asks the placement itself whether the VMs that have no host would fit. If not it takes the lock and counts them as off, and the other job fails. A move goes on fetching. Guests that arrive live are never treated so.

**Tests.** The case of this name, and `hang-stop-waits-behind-arrival-with-no-room`. Without the fix neither stop answers in 40 s.
