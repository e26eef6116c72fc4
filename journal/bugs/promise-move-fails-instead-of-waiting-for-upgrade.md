# During an upgrade, a move without `--detach` failed after 25 s

Found by a tester, a model. Its error said that the job goes on.

**Cause.** A destination that put the offer off counted as one that had never answered.

**Fix.** A letter that offers nothing follows an offer that is put off. Once that is answered, the job waits as a detached one does, also through the destination's restart.

**Test.** The case of this name. **Cost.** A command now waits for a destination that answers and cannot yet take the job, unless it [cannot dial back](hang-move-waits-for-ever-on-one-way-link.md).

<!-- area: moves -->
