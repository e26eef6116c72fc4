# A node that a backup lacks hands its chunks to the restored site

**Found by** `wrong-second-restore-forgets-newer-nodes`, which now and then saw no damaged flock named within 90 s of a restore. Its first half failed in 3 of 132 runs on a busy machine.

**Cause.** The flock was whole. The newer nodes still ran, and heard of the restored layout over old connections before they were shut out. Finding no record of themselves, they passed everything to the backup's nodes and deleted it. In a larger site that would fill those nodes.

**Wrong guess.** That a survey had failed and was resting ten times as long as it took. The nodes' counts of chunks showed otherwise.

**Fix.** A node that the site does not list hands nothing over, until it has joined again.

**Test.** That case.

<!-- area: catalog -->
