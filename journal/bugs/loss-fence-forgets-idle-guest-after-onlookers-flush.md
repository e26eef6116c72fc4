# A fence forgot an idle guest once another client had flushed

Found by a tester, a model, in [the fix that drops onlookers' tickets](promise-stop-fails-and-boots-destroyed-fenced-guest.md). A plain `stop` then did not wait for the guest.

**Cause.** Any write or flush counted as the guest's having come.

**Fix.** Tickets are dropped only if the hypervisor is known too.

**Test.** The case of this name.

**Cost.** With an unknown hypervisor, a reader that has gone can still fail a `stop`.
