# A transfer starved beside a flow that keeps the queue full

Found by a developer, a model, on [the packet link](../packet-link.md): a copy had 2% of 1 Gbit/s beside one CUBIC flow.

**Cause.** Behind such a queue a site keeps an eighth of the most that the link has carried. One that had never seen the link free knew no more than 24 Mbit/s.

**Fix.** After 2 s at that floor, and then once a minute, all of the site's nodes double their rate together until no more comes (`schedule/trial.rs`). The floor is then an eighth of what came.
There is no trial while guests' reads may be what fills the queue.

**What lost.** Letting each node raise its own floor while its bytes come: a node that tries alone finds the whole link in its part, so 32 nodes would keep four links' worth. Competing as a TCP flow does
would take half of the link from a lone rival. Neither was built.

**Test.** `finds_its_share_behind_a_queue_that_was_there_first`, where a move keeps 12% of 1 Gbit/s and 15% of 10. It kept 20% until a trial's own bursts were kept out of the peak.
The simulated rival gives way at once. The packet link was not run again.

**Cost.** Other traffic has competition for a few seconds in each minute that it keeps the queue full.

<!-- area: moves -->
