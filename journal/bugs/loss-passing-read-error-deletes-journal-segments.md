# A passing read error deleted sound journal segments

Found by the edges tester, a model. Nodes that met EIO at their start deleted a segment, or called it absent. The fix of
`crash-unreadable-sector-keeps-node-down` caused it.

**Cause.** Unreadable sectors were read as zeros, which made a header look torn, and a file that was passed over was
unknown.

**Fix.** No error becomes zeros. An unread file is tried again whenever it is asked for, and until it reads the answer
is a fault, so recovery waits for other copies.

**Test.** `cases/disks/loss-passing-read-error-deletes-journal-segments.py`.

**Cost.** If too few copies ever read again, the operator must delete the file that the error names.
