# A rack that was given up for lost came back as a second site

Suspected from the code, and shown by a model that was fixing [its cause](loss-returning-catalog-node-confirms-before-it-hears.md). The rack had the old voter, a host
and two storage nodes, which are enough for a journal. The restored voter was down, and the other nodes had restarted.

**Cause and fix.** As there. The host gets no disk from a voter that serves nothing.

**Test.** The case of this name. It also sees the old voter take the restored catalog, and reads the disk.

**The old catalog's collection** needs a leader too. If nobody could tell that leader, a cycle enlists only nodes that send it heartbeats, and
ends if one of them has a stamp from after the restore. That was read, not tried.

**Cost.** None of its own.
