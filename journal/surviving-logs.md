# Losing voters loses nothing while a log survives

## The problem

Three cases showed it on 0.7.0.

- A site had as many copies of its catalog as it had catalog nodes, often one, beside three copies of every chunk.
- A power cut that one of three voters did not survive stopped the catalog for good, beside two whole logs. The only way on was a
  backup, and a restore dropped the rest without a word.
- A voter that could not read its file renamed it and started empty. Four fixes had added the set-aside, awaited and refilling states,
  and a second voter on an old disk still overruled it.

## Who votes

Catalog and storage nodes, five of them, by rack and then by role. The options were weighed by argument, and only the chosen one was built.

| Option | Outcome |
|---|---|
| Every storage node runs a voter from its start | Each would hold a 64 MiB reserve and poll the voters. A poll that names a slow leader as absent costs an election, and 500 nodes start at once |
| It starts when a voter first calls on it | **Chosen.** In a site of six that can vote, only five had a catalog folder |
| Of two nodes, both vote | Either one's absence stops the catalog, and losing either still needs an operator |
| Of two, one votes and one keeps a copy | **Chosen**, unless both have the catalog role |

The cost is that storage nodes' outages are now the catalog's too. Five voters in three racks are two, two and one, so the loss of
a rack and one more voter stops commits. No seating avoids that with three racks.

## A file that cannot be read

Its voter is silent, and tries again. Silence for ever would leave a node with one bad sector out for good, so the file is given up
once the node has seen the others commit without it. A read would not do as that proof: a leader confirms a read with heartbeats,
which a lagging voter answers without the entry that only the leader and the bad file hold.

Silence alone moved the bug instead of ending it. With a file that fails its checksums in place of an unreadable one, the same three
voters lose the same flock. So every voter now writes the mark that only a lone one did, and reports how far its log once reached.

| Rule for opening the gate | Outcome |
|---|---|
| Wait while most voters are empty or silent | Safe for empty disks, and blind to old ones. It also needs an operator after two wipes when the third voter has everything |
| Wait until some log reaches every mark of an applied entry | A follower's mark lags what it acknowledged |
| Sync a mark of each acknowledged entry | A second sync in each commit, on the system's disk |
| Write that mark without a sync, with the boot's id. Wait while most voters are silent or marked past the best log | **Chosen.** A voter that is behind a mark of an earlier boot counts as having had anything |

## A wrong guess: that seating three would cost no availability

A restarted voter of three needs both others' answers. That had been the documented price of three catalog nodes. With storage
nodes seated it fell on every small site: one node down and another's process restarted stopped the catalog. Two old cases failed so,
`hang-old-bad-sector-stops-imports-with-a-node-down` and `hang-site-that-loses-its-only-link-node-takes-no-other`.

| Proof that no disk went back | Outcome |
|---|---|
| The mark is of this boot | `--dir` can go back with the data |
| And its inode and change time are as written | A file system's own rollback keeps both |
| A memo in `/dev/shm` | **Chosen.** No disk takes it back, and a boot clears it |

The memo must hold the gate too. With only the vote and the position, the model loses an entry in 12 steps: a voter that was rolled
back polls, restarts, and forgets the floor that the poll gave it.

## `site recover`

With most voters left it only tells their gates whom not to wait for. That changes no log and no membership, so it is harmless if a
lost machine returns. Otherwise it is a restore whose backup is the best log, with its uncommitted tail, since the lost may have
committed that. Rewriting the membership in place would spare a site of two voters a new epoch, but would be a second way to begin a
catalog.

## The model

`survivors_model.rs` has old, empty and unreadable disks, power cuts, a leader that steps down, lost nodes that still run, and
`--force`. Three voters with two bad disks give 384,449 states. Five give 138,031, with no bad disk and no commit during a command:
with those commits it passed too, in 71 s. It was written with the code, and run before any cluster was.

| Guard left out | What breaks | Steps |
|---|---|--:|
| An unreadable voter is silent | A leader lacks a confirmed entry | 6 |
| The mark | The same | 6 |
| Distrusting a mark of an earlier boot | The same | 6 |
| Hearing every voter that is not lost | A recovery drops what a survivor holds | 5 |
| Reading the logs again after fencing | The same, and a restore's report is short | 4 |
| Refusing without `--force` | A restore passes over a newer log | 4 |

The last row only restates its rule. `loss-lost-catalog-forgets-work-since-the-backup` tests the real refusal.

## What an independent test changed

| Found | Change |
|---|---|
| With every node stopped, as 0.7.0's procedure has it, a plain restore dropped two of four confirmed snapshots that two logs held | Without `--force` a restore must hear every voter that is not called lost |
| Nine nodes in three racks stopped when a third voter died after a rack: for 60 s after a failure, and throughout maintenance | Of two voters that are away, one is replaced at once. Replacing every voter at once would copy the catalog at each restart |
| Of five catalog nodes with no rack, three lost their seats to storage nodes | A node with no rack is one by itself |
| After a power cut, one unreadable file of three could be neither waited for nor called lost | `site recover` does without that voter |
| On a stopped node, `site recover` missed the promise of a restore that had failed | It reads that promise |

## Seats that fill one at a time

After a restore the lone voter seated whichever node caught up first. Two voters stop if either does, so stopping that node stalled the
catalog, in 3 of 24 runs of `hang-backup-useless-once-catalog-machines-are-lost`. The case was first reordered to avoid it, which was wrong.
Seats now fill two at a time, and each newcomer must answer just before. A second voter is seated alone only when no third can be expected.

A property test compares the seating with every choice of five, over random racks and roles. It found none that loses fewer voters with a rack.
Seven voters would let four racks lose a rack and one more, and nine would do for three. Neither was built: each is two more copies of every commit.

## Any two storage nodes

A change needs a set of voters, and any two such sets must share one, or both halves of a cut site would commit. With four nodes or fewer that can vote, and that may fail, two pairs have none in common.
So no seating or weighting survives every pair of them. Only a voter that is not a storage node could, by deciding alone, and its own loss would then stop the site.

| Site | With any two storage nodes down |
|---|---|
| Five nodes or more that can vote | Three of five voters are left, and enough nodes vouch. Work goes on |
| Four storage nodes, and no other that can vote | No majority can survive every pair. A `catalog` node that stores nothing makes it the first row |
| Three storage nodes or fewer | One is left at most, and a write needs two copies. Release 0.7.0 stopped there too |

A rack and one more node is another matter. Five seats cover that from five racks. Seven would for four racks and nine for three, and two racks never can.

## What is left

A rack of two voters and a third voter that fail at the same moment stop the catalog until one returns.
After `site recover`, a survivor whose data and `--dir` both went back across a boot is not noticed.
