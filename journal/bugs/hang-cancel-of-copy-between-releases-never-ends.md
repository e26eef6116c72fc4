# A copy between releases could not be cancelled

Found by a tester, a model. With one site upgraded from 0.6.0, `job cancel` gave no answer for 180 s, and the job stayed `stalled` at its source.

**Cause.** The cancel ended the job at the destination, and left the source's runner to hear of that. The runner only sends offers, which are held between releases.

**Fix.** An upgraded source records the destination's answer, so that its next letter is no offer. An upgraded destination answers the offer of a copy that has ended.

**Test.** The case of this name, for an upgraded source.

**Cost.** None known. A copy that finishes at a destination on 0.6.0 shows as `stalled` at an upgraded source until the upgrade, or a `job cancel`.

<!-- area: moves -->
