# A refused move filled its destination

Found by the `link` tester, a model.

**How it showed.** A move was refused as too large, and went on fetching its boot set until the site was full.

**Cause.** The check for room ran beside staging and the hosts' prefetch, and nothing called that prefetch off.

**Fix.** Room is reserved before anything else is fetched, and [the prefetch ends with the job](promise-cancelled-move-goes-on-crossing.md).

**Test.** `cases/moves/promise-refused-move-fills-the-destination.py`.

**Cost.** The boot set starts one catalog transaction later, or after the measuring on a site that is short of room. Not measured.
