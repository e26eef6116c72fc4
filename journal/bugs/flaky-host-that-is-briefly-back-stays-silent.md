# A host that was back for a moment still counted as silent

`lost-hosts-vms-restart-by-themselves` failed in one run of CI of three. Its VM was given up when its rack was lost, as if its host had fallen alone.

**Cause,** by the logs and the code. The rack's other host had come back from a cut less than a second before. The link node looked every 0.5 s and missed that, so the two silences did not seem to begin together.

**Fix.** It also looks whenever the list of nodes changes. The failure was not reproduced.

<!-- area: guests -->
