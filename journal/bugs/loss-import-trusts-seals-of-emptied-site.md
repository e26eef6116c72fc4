# An import trusted old seals after disks were replaced in a site with no flock

Found by a tester, a model. The only flock was deleted, and one of two disks replaced in each storage node. An import of the same image then succeeded, and could not be exported.

**Cause.** A site with no pin or hold passed for a new one, whose nodes all start empty, so no seal was voided. The deleted flock's sealed pages were still on the other disks.

**Fix.** A site is new only until its generation is first recorded. A cycle or a loss already did that, and now the first hold does too.

**Test.** The case of this name.

**Cost.** Holds that a new site opens together conflict once. A site of 0.6.0 that has deleted everything before its first cycle still passes for new until its next hold or cycle.
