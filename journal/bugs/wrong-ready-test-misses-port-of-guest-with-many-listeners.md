# A guest with many listeners never became ready

**Found** by a tester (a model). With 1,000 other ports, `show` said that nothing listened on the tested one, in 6 of 7 runs.

**Cause.** The agent read only the first 16 KiB of the guest's table.

**Fix.** It reads on until it finds the port or passes the sockets that listen. At 1 MiB it stops, and says that it cannot tell.

**Cost.** None.

**Test.** The case of this name.
