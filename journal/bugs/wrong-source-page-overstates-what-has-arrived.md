# The source's web page overstates what has arrived of like disks

Open. Found by the tester "page", a model. It is the rest of [W5](web-page.md).

**How it shows.** Four equal disks move, and 8% of one has crossed. The source's page says 76%, and the destination's 6%.

**Cause.** The share is the total less the bytes left. The total counts shared data for each disk, and the bytes left count it once.

**Why it stays.** The destination's page goes by the disks' maps, which the source does not have. No fix was tried.

**Test.** The case of this name.
