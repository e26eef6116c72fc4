# A long `verify` took a damaged snapshot off the list

Found by a tester, a model. A chunk was lost after `verify` had read it, and `status` listed the snapshot. Once `verify` ended, `status` was `ok`.

**Cause.** `verify` recorded what it had found, however long ago it had looked.

**Fix.** It records a snapshot as whole only if the site has recorded no loss since the walk began. Transfers and imports already checked that.

**Test.** The case of this name, which showed the bug in 2 runs of 7 on a busy machine.

**Cost.** None: the next round of mending takes a whole snapshot off the list.
