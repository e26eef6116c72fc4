# An old catalog confirms beside a restored one, if only lost nodes knew its members

Open, with no fix possible. It was known in 0.8.0 (K3), and is the model's `was_blind`.

**How it shows.** Node c of three is away while three more join. The other two are lost, and c is restored behind a cut. The newer nodes' catalog goes on.

**Why it stays.** Node c gets the same answers as in a site where nobody joined, in which the restore must succeed. The newer nodes see only that c is down, and a site must work without one node.
So neither side can stop. Making a join wait for every member would close it, but then no site could replace a dead node.

**Test.** The case of this name, which is expected to fail.

## Review

By a model that did not write the above. It read the code and the promises, and built none of these options.

The argument holds. No message passes between c and the newer nodes after c goes off, so only a rule that one side applies alone can help.

| Rule | What it breaks |
|---|---|
| A restore refuses whenever the lost nodes could have changed the roster | `site restore` on any node that is left, which the manual promises |
| A catalog stops while any member has missed a roster | Work with one node down |
| A member that has missed a roster must be removed before more than a few join | Nothing tells c of its removal, so it restores all the same |
| The restore waits out a lease | The newer nodes renew it among themselves |

The restore does know that it may be blind, and so calls no chunk lost until the first `gc`. The promise that no earlier catalog confirms is broken here though `--lost` was true, and [the manual says so](../../docs/internals/epochs.md#limits).
