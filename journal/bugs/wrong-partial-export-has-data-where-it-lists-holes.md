# A partial export had data where it listed holes

A tester (a model) found it after a second salvage.

**How it showed.** Ranges that were listed as missing were not zeros.

**Cause.** Where the first mask did not arrive, the map keeps its bytes under the new holes. The export read the map alone.

**Fix.** The export clears whatever the map has in the ranges that it lists.

**Test.** The case of this name.
