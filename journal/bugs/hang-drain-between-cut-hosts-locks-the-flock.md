# A drain between hosts that were cut apart locked the flock

Found by a tester, a model. The drain ran for as long as the cut lasted. Snapshots hung, `status` said `ok`, and the job could not be cancelled. 0.6.0 has it too.

**Cause.** A batch of memory is sent again without end, so that a move waits out a cut link. A drain shares that code, but holds its flock's lock meanwhile.

**Fix.** Within a site, a batch that fails after 10 s of trying fails the drain. The guest runs on, and the error names both hosts.

**Test.** The case of this name. It failed before the fix, and passed 5 runs of 5 after it.

**Not taken.** Letting a drain under way be cancelled. That would still need an operator to notice, while scheduled copies waited.

**Cost.** A cut of over 10 s can fail a drain that would have finished later. A call on an open connection may take 60 s to fail.
The next drain may choose the same host, unless that is put in maintenance.
