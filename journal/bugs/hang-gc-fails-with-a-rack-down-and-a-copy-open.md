# With a rack down, an open copy failed every cycle

Found by a tester, a model.

**Cause.** A cycle must know that a page of an open transfer has not arrived, or it would sweep what lies below it. A page could have been
confirmed by one owner and a stand-in of the same rack, so with that rack down nobody could know.

**Fix.** A transfer's page is confirmed only once it is in two racks, where the owners span three and so do the stand-ins. That leaves a
quorum with any rack and one node more down. The cycle then takes the word of the other racks, once every node runs 0.7.0.

**Test.** `cases/storage/hang-gc-fails-with-a-rack-down-and-a-copy-open.py`. `ballot_model.rs` has racks now, and misses a confirmed page if
the writer settles for one (`ConfirmInOneRack`).

**Not taken.** Passing over a page that cannot be searched for, which gives up the transfer's chunks. Honouring the transfer's floor
instead, which frees nothing that was stored in its generation. Two racks for every write, which would stop guests in cases that they ride out now.

**Cost.** A transfer waits if its page can reach only one rack. In a site of two racks, or with a rack of one node, a cycle can still fail
until the rack is back or replaced, since both copies may be in it.
`cases/storage/hang-gc-fails-with-a-rack-down-in-a-small-site.py` shows that, and is expected to fail.
