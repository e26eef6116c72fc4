# A failover's outage left out its wait

A tester (a model) of plans and protection found it.

**How it showed.** A command that took 7.6 s reported an outage of 0.0 s, "counted from the command".

**Cause.** It was counted from the job's creation, which follows the wait for the lost site.

**Fix.** The plan keeps the time of its request, and counts outages and lost work from that. Dating the job itself earlier lost, since lists are paged by that date.

**Test.** The case of this name. **Cost.** One optional field.
