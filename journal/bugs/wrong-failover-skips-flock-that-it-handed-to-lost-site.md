# A failover skipped a flock that its site had just handed to the lost one

**Found by** a tester (a model).

**Cause.** East skipped it for its standby, north. North refused it, since east's move was open and east had its last state.

**Fix.** While that move is open, east's failover takes the flock, whichever site is its standby.

**Test.** The case of this name.
