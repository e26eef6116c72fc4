# A flock ran nowhere while its source was cut off from a third site

**Found by** a reviewer (a model) of the changes to tests.

**How it showed.** East handed a flock to west, which was then restored. East did not take it back for as long as it could not reach north.

**Cause.** [The census](../census.md) needs every paired site's own answer. West cannot give it for north: had west moved the flock there before the restore, east and west would have the very same records.

**Fix.** West [carries](../detours.md) east's questions to north and the answers back, and also east's word that an earlier move to north is off.

**Wrong guess.** An earlier note said that the model of restores must be extended first. It need not, since a carried message is the same message.

**Test.** The case of this name, and `hang-restored-flock-waits-for-site-that-another-reaches`. `hang-refusal-waits-for-cancelled-move-to-third-site` now cuts north off from both, and still requires the wait.

**What stays.** If no site reaches north, no proof exists, and the flock waits for it or for `site unpair --force`.
