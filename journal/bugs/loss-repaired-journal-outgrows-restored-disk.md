# A journal that was repaired after a restore outgrew its disk

Found by a tester, a model. A disk grew after the backup and was written past its old end. After the restore it confirmed flushes that no snapshot could hold.

**Cause.** [Only attaching and fencing](loss-restore-after-resize-drops-new-writes.md) left out the writes that do not fit. A janitor that came first copied them all into a new segment, which no longer counted as a backup's.

**Fix.** The rule has moved into the function through which all three read a journal.

**Test.** The case of this name.

**Cost.** None. The backup's own segments stay whole until `gc`.
