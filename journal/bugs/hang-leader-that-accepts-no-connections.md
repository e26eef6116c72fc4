# A leader behind a shut port stopped the site

Found by the history tester, a model. A firewall dropped what was sent to the catalog's leader. Commands and guests'
writes waited for as long as that lasted.

**Cause.** Raft runs over connections that the leader opens, so it kept its seat, and clients talk only to the leader.

**Fix.** A leader that hears no other voter's heartbeat asks them to connect to it. If none can, and they are a
majority, it hands over the lead.

**Test.** `cases/catalog/hang-leader-that-accepts-no-connections.py`.

**Not taken.** Giving way on silence alone. Nodes send heartbeats only once all their roles have started, so the lead
would have gone round during a slow start.

**Cost.** The catalog is away until the hand-over: 4 s of silence, and up to 3 s for each other voter's try.
