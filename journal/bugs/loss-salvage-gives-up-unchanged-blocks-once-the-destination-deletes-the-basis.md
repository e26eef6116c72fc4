# A salvage gives up unchanged blocks once the destination has deleted the basis

**Found by** a tester (a model).

**How it showed.** While a moved flock was arriving, the destination deleted the move's basis and ran `gc`. The source was then lost. Besides the 600 changed blocks, 24 to 35 others became holes.

**Cause.** The source's folds copy slices of half-overwritten chunks under new names. A salvage can make those again only from the basis, and nothing pins that.

**Open.** No fix has been tried yet. A pin would keep a deleted basis from making room for the move itself, which is why there is none. Running `copy_again` as soon as the changed pages are here should do, and would spare the link those chunks.

**Test.** The case of this name.
