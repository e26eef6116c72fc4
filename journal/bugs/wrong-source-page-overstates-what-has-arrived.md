# The source's web page overstated what had arrived of like disks

Found by the tester "page", a model. It is the rest of [W5](web-page.md).

**How it showed.** Four equal disks moved, and 8% of one had crossed. The source's page said 76%, and the destination's 6%.

**Cause.** The share was the total less the bytes left. The total counts shared data for each disk, and the bytes left count it once.

**Fix.** `/v1/jobs/{id}/map` gives the share by the disks' maps, and a source gets it from the destination. A page that has seen no map of an unfinished job,
as with the link cut or after a cancel, counts only the bytes that crossed.

**Not built.** The share could go in every report, but each transfer would then pay for the look-ups with no page open.

**Test.** The case of this name.

**Cost.** While a source's page is open, one call over the link for each job under way, one at a time, with 3 s between rounds.
