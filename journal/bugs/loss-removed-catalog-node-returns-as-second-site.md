# A catalog node that was given up for lost came back as a second site

Found by a tester, a model. The catalog was restored on a storage node, and the lost catalog node was removed. It then
returned with a host. Both that host and the flock's new one confirmed flushed writes.

**Cause.** The old nodes looked for a later leader only among the catalog nodes that they knew, and nothing called them.
Storage nodes closed the old segments once, but made new ones for any member.

**Fix.** Every 5 s each node also asks one node without the catalog role that is down which leader it follows. It follows
a later one, or is refused as removed and stops. A request for a segment carries the term of the caller's leader, and a
storage node refuses one from before the restore that it follows. It keeps that term in `restored.json`.

**Test.** `cases/catalog/loss-removed-catalog-node-returns-as-second-site.py`. The journal's models were not extended.

**Failed attempt.** At first a rightful host was refused too, in about half the runs of
`cases/guests/loss-fenced-host-writes-on-after-restore.py`. Its leader was restored at the same address, so it never learnt the new
term. A node that sees a restore now looks for the leader until it has.

**Not taken.** Judging by the segment's ticket. Tickets are random, and the old catalog's may be the backup's.

**Cost.** One attempt to connect from each node every 5 s while such a node is down. The old API answers until its node
has asked. Nodes on 0.6.0 neither ask nor send a term.
