# A given-up site's holes were kept only for the last snapshot sent

A tester (a model) found it by crossing salvage with other features on three sites.

**How it showed.** After `site unpair --force`, deleting a snapshot that had been copied freed what the moved flock's holes needed.

**Cause.** There is one need for each origin, and each job overwrote the snapshot that it lasts by.

**Fix.** It lists every snapshot that was sent with those holes and is still here.

**Test.** The case of this name.
