# In a site of few racks, an open copy fails cycles while a rack is down

Left over from [the same bug in larger sites](hang-gc-fails-with-a-rack-down-and-a-copy-open.md). It is open, and ends when the rack is back or replaced.

**Cause.** Where a partition's owners, or its stand-ins, do not span three racks, a page may be confirmed within one. With that rack
down, a page that has not arrived looks just like one that has.

**Why no fix was found.** Demanding two racks there would stop transfers with two nodes down, which the manual rules out. Passing over
the page would give up the chunks below it.

**A second look,** by reasoning alone, found three more ways, and none that keeps P4.

- Demanding two racks wherever two are sure to be left would cover racks of one node, but not a site of two racks. It also misses pages
  that a transfer finds under a seal, which an import may have left in one rack.
- Having a transfer record each page that it confirms in one rack misses the same pages.
- Waiting until [the site has settled](../unsettled.md) says nothing of a page that was confirmed afterwards.

Cancelling the copy lets cycles run.

**Test.** `cases/hang-gc-fails-with-a-rack-down-in-a-small-site.py`, expected to fail, also with `--two-racks`.
