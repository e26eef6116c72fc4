# Proof of absence

## The problem

Three cases lost data in one way. `gc` swept a guest's flushed writes because their page lay in a stretch of log that could not be replayed.
A drain ended because its node was restarting and so reported no work. A boot profile was dropped because its only good copy was on a node
that had been given up. Each time a node that could not say was taken to have said no.

Reading the code for that kind found more:

| Where | What became a "no" |
|---|---|
| A storage node's answer | An unread stretch, and a copy that gave an I/O error |
| `restore`, through the fence | The same, so a flushed write was given up |
| The survey of losses | A copy that was listed and then could not be read, and any copy on a node that reads no longer ask |
| Settling | A node with an unread stretch said that it had passed everything on |
| `node remove` of a given-up node | "No damage is known", although nobody had looked |
| A running disk | A profile that it could not find, which its next recording replaced |

## The design

`Site::look_up` answers present, absent with a `Proof`, or unknown with the nodes and the reasons. Only it can make a proof. It asks every
storage node, and a plain function of 15 lines weighs their words. Ballots stay as they were for reads and writes, where a wrong "no" costs a
second copy. They lost the excused owners, and collection lost its own inquiry (`search_since`, `StandsBy`, `WasCaughtUp`).

Removing a node needs the opposite proof, that everything is present. That is the node's own record that it is empty, or a walk of every pin.

## Options

None of the losers was built, so they have no code and no timings.

| Option | Why it lost |
|---|---|
| Only add "cannot read" to the ballot | A ballot asks six nodes. A stretch on a former owner, or a copy on a former stand-in, is on none of them. The ballot has that vote all the same, so that a read's error names the node |
| A catalog record of nodes with unread stretches, mirrored by every client | The mirror lags, and says nothing of former stand-ins |
| On an unknown page, sweep only below the transfer's first floor | Garbage from just before a transfer has that very floor, so the case with a rack down would free nothing. It also misses chunks that the transfer found under a seal |
| Always set disks aside on "unknown" | An operator who can start the owner gets an extra flock for nothing. A fence still waits for an owner or a given-up node |
| Write a stretch off once its node has compared with its peers | They may all have copied from it |

## What failed

- **Two rounds of questions.** The old inquiry asked twice, and I kept that. The model found a 20-step path: a stand-in's damaged copy is mended
  after it has answered, the only other copy is wiped, and the stand-in hands over in the second round. Three rounds pass in 8,518,707 states.
  Two copies destroyed during one look-up are outside the model, and could defeat any fixed number.
- **A writer beside an unread stretch** waited for ever with one copy and two nodes down, because the new vote did not count as a miss. The
  ballot's model found it (1,500,376 states).
- **Making pages span racks in small sites** let collection free 33.7 MB with a rack down, and stalled a copy in another case, where three
  nodes of five are paused. One rack may now confirm a page alone, after it has unsettled the site.
- **Calling every absent page of a folded map damage.** A fold keeps its source's pages, which may not have come. It is damage only once
  the sources' maps are all here.
- **A guard that collection's model does not need.** Passing over an overtaken transfer's page loses no promised chunk there, since the transfer
  walks again. It costs bytes that a lost source could not send twice, so the guard stays, and cases test it.
- **Marking disks that are made from a collected snapshot** failed 2 runs of 8. A survey that had found the earlier disks whole cleared the new
  disks' mark. It now clears only what it has looked at.
- The first model of look-ups had 46,200,042 states and took 106 s. Silence in a later round adds nothing to silence throughout.

## What a tester found

A model that had not written this found three ways round it. Each was a node that was not asked at all.

| Case | Cause | Fix |
|---|---|---|
| `loss-restored-site-drops-write-whose-block-is-on-newer-nodes`, `wrong-restored-site-calls-snapshot-on-newer-nodes-lost` | "Every storage node" meant those of the backup. Two callers allowed for that, and the fence and the survey did not | The restore records the vouching nodes that the backup lacks. Look-ups name them until they join or are removed |
| `loss-removal-drops-unread-stretch-of-arriving-flock` | The removal's walk passed over all that transfers bring | It is refused while a transfer that the node served is open |
| `wrong-drain-ends-for-given-up-node-with-last-copy` | No drain waited for a given-up node | It waits while a flock's missing chunks may be there |

Giving no proof between a restore and its first `gc` would be simpler. But that is when the operator must learn which snapshots were collected.

Left, by the code: a drain that 0.7.0 took as far as the new layout has no record to wait for, though its removal is still checked.

## Nodes that nobody had heard of

A restore took the newer nodes from the roster's members, which left three ways to miss one. The last two called a whole snapshot lost when tried.

| How | Fix | Shown by |
|---|---|---|
| A node stored chunks before it had entered the roster | The roster also lists **keepers**. A join succeeds only once a quorum, which every restore meets, has stored the name | The model of epochs, without the hand-out |
| The restored catalog dropped newer nodes from its roster, so a second restore missed them unless it could read the first one's log | A keeper stays until `node remove` or `--lost`. The copying of that log's records is deleted | `wrong-second-restore-forgets-newer-nodes` |
| Only lost or replaced nodes knew, as when a site's first machine is rebuilt | No quorum can help. Such a restore gives no proof until the first `gc` | `wrong-rebuilt-site-calls-snapshot-on-unknown-nodes-lost` |

A node could instead refuse writes until it finds itself in a stored roster. That needs a gate for chunks, another for journals, and a file so that it
can serve with the catalog down. The join is one place, and has an operator to tell if the disks are full.

## Costs

- A look-up is three calls to every storage node for each 4,096 chunks. It runs only for chunks that a read has missed. It was not timed on a large site.
- With any storage node down, a loss shows as out of reach.
- A page that stays unknown stops collection until the operator mends or removes the node. That includes a boot profile's page.
