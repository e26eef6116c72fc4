# Writing with two of three owners down

## The problem

A write needed two of its partition's three owners. A busy disk touches every partition, so any two nodes that share one
stopped the whole site. At 300 nodes that is about one pair in four.

## Options

Only the last was built. The others were reasoned about.

| Option | Outcome |
|---|---|
| A temporary layout, as in Ceph | It waits for the catalog to find a frozen node down, which takes 4 of the 5 s allowed. Each change also raises the version and restarts every move of data |
| Confirm on one copy | Breaks the promise of two |
| Any two live nodes | A reader would have to ask the whole site before it could call a chunk absent |
| **One owner and one of three fixed stand-ins, chosen by the client** | Chosen. No message or record changes |

Storage nodes already kept chunks of partitions that they did not hold, and handed them to the owners. So a node of 0.5.0
is a correct stand-in, and only hosts and link nodes need the new code. Keeping one owner in every quorum preserves the
rule that a node which has caught up from the other owners has everything.

## What "no" means

Two owners' "no" used to prove that a chunk was never confirmed. It no longer does: both may have been away. And with two
owners down nothing can prove it, yet every new chunk of a move starts with that question. So there are now two questions.

- A look-up (`find`, `have`) says no once every node that answers has. A wrong no costs one chunk sent again.
- A read (`get`, `search`, `holds`) says no only when certain, and otherwise waits.

A stand-in can hand its copy over and delete it between the owners' answers and its own, so that all truthfully deny a
chunk that has three copies. A read therefore asks the owners again after the stand-ins.

Calling stand-ins when two owners are merely late would add writes just when a site is overloaded. An owner counts as gone
only after it has answered nothing for a second.

## The check

`ballot_model.rs` drives the shipped ballot through every order of answers, outages, repairs, hand-overs and sweeps, for one
chunk on three owners and two stand-ins. It was written with the code and not before it, and found no fault in it. It
notices each of four guards being removed. It leaves out wiped disks, changes of layout and seals.

## Journals

A journal's writer waited for two answers before it judged the third node slow. With two nodes frozen it would have waited for the
catalog, or for 15 s while making a segment. It now starts the clock at the first answer, if a spare node exists.

## What was left

A read now waits in both cases: see [the bug](bugs/wrong-stored-chunk-reported-absent.md).

- A join can change a partition's stand-ins. Until the old one has handed over, a read may miss its copy, if the one owner with a copy is down too.
- If that owner is wiped while the stand-in is down, the chunk reads as absent until the stand-in returns.
