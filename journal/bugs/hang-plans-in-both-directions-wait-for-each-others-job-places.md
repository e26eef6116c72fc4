# Plans in both directions waited for each other's places in `--jobs`

**Found by** a tester (a model), with no fault.

**How it showed.** Two lists began at the same time, and copied none of 12 flocks in 120 s.

**Cause.** A plan's job kept its place at the source while the destination put its offer off. Each site's places were all held by jobs that waited for the other's.

**Fix.** A site that puts off an offer from a site whose name sorts earlier leaves a dated claim. Its own jobs that are being put off then give up their places, and offer again only once they have one back. Every circle of sites has such a step. The code is `project/giving_way.rs`.

**Rejected.** Admitting the offer over the quota breaks the quota's promise. Failing one job and trying it again uses up its three tries, and leaves snapshots. Taking a place from a job in the offer's transaction races with that job's own offer.

**Test.** The case of this name.

**Cost.** A job that has given way is listed as stalled, and does not count. The plan of the site that sorts first goes first. As with the other claims, link nodes of one site whose clocks are 15 s apart can overlook it.
