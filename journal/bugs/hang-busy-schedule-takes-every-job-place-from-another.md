# A busy schedule took every place in `--jobs` from another

**Found by** a model, by reading.

**How it showed.** With `--jobs 1`, one schedule made 21 copies in a row, and the other none.

**Cause.** A schedule starts its next copy the instant that its last ends. One that was refused asks again only seconds later.

**Fix.** The first schedule that is refused leaves a claim. Every other may have one more place, and then leaves the last one free until that claim is served or has lapsed.

**Option that lost, unbuilt.** A strict queue would leave the place empty for up to 10 s before every copy.

**Test.** The case of this name.

**Cost.** The last place can stay empty for up to 10 s. Only a copy's source keeps claims, so a destination with a lower quota than its source still serves whoever comes first.
