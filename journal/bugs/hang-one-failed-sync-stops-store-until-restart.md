# One failed sync stopped a store until its node restarted

**Found by** a model that read the manual. A site's only store failed its syncs for a moment, and took no import afterwards. Nothing was lost.

**Cause.** The kernel may have dropped the pages, and a later sync would not say so. So the store confirmed nothing until a start had read its log from the disk.

**Fix.** Once the disk passes its trial again, the store reads the unsynced records into memory, checks them, and writes the whole pack to a new file of
the same name. All that was ever appended is then durable, so any answer that was worked out meanwhile is right. If a record is gone, it waits for a restart as before.

**Not chosen.**

- Opening the store again in the running node. Every handle would have to be drained, and a mistake there [loses confirmed chunks](loss-restart-after-failed-sync-trusts-page-cache.md).
- Writing the records again in place. That would not mend the file's length or its extents, if those were what failed.
- Dropping the records that are gone. A caller that had looked one up before could confirm it afterwards.

**Test.** The case of this name, and `a_pack_whose_unsynced_records_are_gone_is_not_mended`.
