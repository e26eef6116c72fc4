# A check reached no guest if its clone had a VM without cards

**Found** by a tester (a model). A sound flock failed whenever that VM had the first of the clone's hosts to itself.

**Cause.** The check's frames went to that host, and only a host with a card has the clone's networks.

**Fix.** A host with a card comes first.

**Cost.** None.

**Test.** The case of this name.
