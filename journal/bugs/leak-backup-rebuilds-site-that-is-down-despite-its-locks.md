# A backup rebuilds a site that is down, though the site has locks

Open. A model found it by reading [the design of enrolled keys](../enrolled-keys.md).

**How it shows.** While a site's only link node is down, a machine with a copy of its records and a way to its nodes' ports restores that copy. Locked snapshots that are newer are dropped. An admin's token can make the copy, but cannot stop or remove the last link node.

**Why it stays.** The manual promises that this very command brings such a site back, and `loss-rebuilt-site-deletes-locked-snapshot` requires it: with a lock, under a new name and address, and with no step on any survivor.
The nodes get the same messages from the operator and the thief.

| Option, unbuilt | Why it lost |
|---|---|
| Under a lock, ask for `node admit` on the survivors | It would close this. It breaks 0.8.0's runbook at the worst time, and each node that was off would need the step |
| Accept only a lost member's address | The same, for a new machine |
| Keep the authority's key out of what a token can fetch | Backups are made with tokens, and the rebuild needs that key |

**Test.** The case of this name, which is expected to fail.
