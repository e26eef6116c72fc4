# A schedule took every place in `--jobs` from an evacuation

**Found by** a tester (a model), under its recorded load.

**How it showed.** With no fault, an evacuation stayed `stalled` on the quota while scheduled copies followed each other without a gap.

**Cause.** A plan polls for a place, up to 5 s apart. A schedule takes the place as soon as its last copy ends.

**Fix.** A plan that is put off leaves a dated claim, and for 15 s a schedule's copy leaves the last place free. The source and the destination both go by that.

**Test.** The case of this name.

**Cost.** Those copies fail, and are tried again. Letting plans pass the quota would have been simpler, but breaks its promise.
