# A cut between one link node and one host stranded moved flocks

Found by a tester, a model. With one of three link nodes cut from one of two hosts, up to 9 of 24 moved flocks were served at neither site, and `launch` hung.

**Cause.** A job changed its runner, and a VM its host, only if the node was down. Both were up.

**Fix.** A runner whose job has stalled for 5 s pings the job's hosts. If one is silent, it gives the job to a link node that can dial them all.

**Not chosen.** Choosing only hosts that the runner can reach. That misses a cut that comes later, and a guest whose memory is on the host already.
Moving the VM instead would reboot a healthy guest.

**Test.** The case of this name.

**Cost.** Such a move's outage is longer by the time it takes to notice: the case took 25 to 32 s, and its control 13 s. A site with one link node still waits for the cut to heal.
