# An old catalog confirms beside a restored one, if only lost nodes knew its members

Open, with no fix possible. It was known in 0.8.0 (K3), and is the model's `was_blind`.

**How it shows.** Node c of three is away while three more join. The other two are lost, and c is restored behind a cut. The newer nodes' catalog goes on.

**Why it stays.** Node c gets the same answers as in a site where nobody joined, in which the restore must succeed. The newer nodes see only that c is down, and a site must work without one node.
So neither side can stop. Making a join wait for every member would close it, but then no site could replace a dead node.

**Test.** The case of this name, which is expected to fail.
