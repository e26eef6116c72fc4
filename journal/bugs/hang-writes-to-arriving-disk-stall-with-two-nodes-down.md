# Writes to an arriving disk stalled at every fold with two storage nodes down

Found by a tester, a model. With one rack of three down, a guest's writes stopped for 20 to 45 s after every 64 MiB. 0.6.0 has it too.

**Cause.** A fold reads from its site to learn whether a partly written block has arrived. Two dead nodes may have confirmed that block, so the read waited for them. The fold then did without it anyway.

**Fix.** For an arriving disk, the reads that a fold can do without wait for no node that is down. Their misses never count as losses.

**Test.** The case of this name, whose slowest write now took 0.09 s.

**Cost.** A fold may carry a block over that has arrived, if its only copy in reach is on a stand-in.
