# Which flocks of a plan fail

A dry run admitted flocks in the plan's order. The real run began 128 at once, and the quickest got the quota. Of eight flocks with a quota for four,
the two agreed on one. The options that lost were reasoned through, and not built.

| Option | Verdict |
|---|---|
| Offer one flock at a time | A cut and a round trip for each, and one stuck flock holds up all |
| The destination reserves quota for the whole plan | It needs a record there, which a lost source would leave behind |
| **Ask the dry run's question first, and hold back the flocks that it names** | Chosen. They are still tried, so a wrong forecast costs only time |

The question is asked in two steps. The first takes one round trip, and ends the matter if no project has a quota and the disks' whole sizes fit. Only a
lack of room needs an estimate of each flock. If the destination is silent for 3 s, or the estimates take 20 s, the plan begins without an answer, and its flocks race as before.

Holding back also mends flocks that fit only because they share data: each reserves that for itself, so the later ones must wait until it has arrived.
