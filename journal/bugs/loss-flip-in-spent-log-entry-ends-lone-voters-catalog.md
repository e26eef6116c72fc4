# A flipped bit in a spent log entry ended a lone voter's catalog

Found by a tester, a model, in [the fix that checks each read](loss-flipped-bit-in-running-voters-file-is-served.md).

**Cause.** A purge read the page that it was about to drop. The voter stopped, and its memory was the only good copy.

**Fix.** Once Raft has stopped, the vote, the log and the records go from memory into a new file, which replaces the old. Memory holds all
that the disk had confirmed, and perhaps some updates that were queued, so this is a state that a crash could have left.

**Test.** The case of this name.

**Cost.** It takes room for a second file. The node still stops.
