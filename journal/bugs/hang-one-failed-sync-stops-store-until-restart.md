# One failed sync stops a store until its node restarts

Open. **Found by** a model that read the manual. A site's only store failed its syncs for a moment, and took no import afterwards. Nothing is lost.

**Cause.** The kernel may have dropped the pages, and a later sync would not say so. So the store confirms nothing until a start has read its log from the disk.

**A fix to try.** Open the store again in the running node. It was not attempted, since a mistake there [loses confirmed chunks](loss-restart-after-failed-sync-trusts-page-cache.md).

**Test.** The case of this name.
