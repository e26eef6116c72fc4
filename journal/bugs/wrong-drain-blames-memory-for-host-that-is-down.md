# A drain blamed memory when its only other host was down

Found by a tester, a model. The job said that the hosts had too little memory, which was plentiful. So did a live move whose destination's agents were restarting.

**Cause.** The choice of hosts for running guests had one answer for every failure.

**Fix.** It says whether no host is up and in service, the hosts lack file descriptors, or they lack memory.

**Test.** The case of this name.

**Cost.** None.
