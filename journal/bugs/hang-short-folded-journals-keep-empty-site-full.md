# Short folded journals kept an empty site full

Found by a tester (a model) of that fix. Twenty guests kept getting `ENOSPC` on a site with 7 MiB of chunks, and `status` was ok.

**Cause.** [The first fix](../room-for-journals.md) freed only segments of 16 MiB or more, on the wrong guess that short ones would be given up when idle. A writer with a refused write never is. And `status` asked only about room for chunks.

**Fix.** A full node frees the folded part of every segment of 64 KiB or more, and segments ask for room that often. `status` asks the journal services too.

**Test.** [The case](../../cases/disks/hang-short-folded-journals-keep-empty-site-full.py).

**Cost.** One more call to each storage node for each `status`.
