# A catalog node waited for a seat while a storage node had one

**Found by** a developer (a model). `loss-earlier-of-two-close-restores-overrules-the-later` failed in its set-up in 9 of 12 runs of 0.8.0 on a loaded machine.

**Cause.** A fourth voter waits while a fifth may come. The one that waited was whichever caught up last, so a node with the `catalog` role could go without a seat for a minute.

**Fix.** The one that fills a seat worst waits. That may take one more change of members.

**Test.** That case, unchanged.

<!-- area: catalog -->
