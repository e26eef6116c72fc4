# A blind restore asks, and fencing destroys nothing

## The problem

A restore is blind when the nodes that it does without could have changed the site unknown to all that answer. Release 0.9.0 knew when that was so, and went ahead. Three cases showed the price: a flock ran at two sites, two catalogs
confirmed changes, and one stale node overruled a running site of three, whose saved snapshot then vanished. In none was `--lost` false.

Earlier entries called this unfixable, since the surviving node cannot tell the bad history from the good one. That is true of the node. The operator and the client configuration know more.

## Who says that nothing is missing

| Option | Outcome |
|---|---|
| Leave every flock waiting for `promote --force` after a blind restore | Tried in a study. It closed the pairing case and stalled two recovery cases. It does nothing for the second catalog |
| Refuse, list what is known, and take `--complete` | **Chosen** |
| Also refuse while the configuration names a site that the restore does not know | Not built. The only way out would be to hide the site from the check, which is the unsafe move. So such a site is counted as a partner, and flocks wait for it |
| Ask that site whether it is paired | Not built. "No" proves nothing, since it may have given this site up and taken its flocks |
| Ask for the word in every `site recover` that is blind by its roster | Too much. A log that provably has every commit has every node and pairing, so it needs none. That spares a site of two voters |

`--newer` was not in the first design. Without it an operator who sees that the list is wrong has no true thing to say. It also ends a fault that was found by reading: removing the lost nodes used to end the doubt about chunks,
whether or not newer nodes had joined again.

The configuration is compared by host and not by port, because a roster has no API address. So the check finds nothing where all nodes share one machine.

## What a false word may cost

| Option | Outcome |
|---|---|
| Only save the overruled log | It keeps the data, but one stale node still stops a running site and rolls it back |
| Have the restored side treat unknown nodes as strangers | It mostly does already, and the bug showed anyway. Any node that both sides know carries the epoch across, in Raft's own replies |
| Compare histories in each connection's handshake | The tightest, but a node takes up an epoch while its connections are open, and every call between nodes would depend on it |
| Take up a blind epoch only when called by its leader | Nothing calls a host that was off, so it would never hear |
| Check wherever a term arrives, by fetching the teller's roster | **Chosen.** There are four places: Raft's requests, its replies and polls, sightings of a leader, and vouching |

One bit of the epoch's number says that it is blind or follows one that was. So a site that never needed the word runs no new code at all, and 0.9.0's epochs read as not blind.

A first rule, "refuse if my roster is newer", was wrong on paper: a roster's number rises for a pairing or a notice too, so a lost voter that came back would have forked the site for nothing. A second, "refuse if my roster has a node that the restore
lacks", was wrong for a host that had been off since before a removal. The rule needs both. `epoch/fork_model.rs` fails without the comparison of nodes, without the check, without passing the roster on, and without saving.

Collection waits only for a saved log with an unseen change to a flock. Any lost voter may be a tick of the lock clock ahead, and that must not cost a decision.

## Stale reads

| Option | Outcome |
|---|---|
| Vouch for every read in the catalog | No node could start and `status` could not answer with the storage nodes down. Each of a command's many reads would pay a round |
| Use the hosts' 6 s lease | Free, but a restore of a small site does not wait it out |
| One round for each request that reads, in the API | **Chosen.** Requests that wait together share a round. A change already has one, for its audit entry |

## A site of two

The second node kept a copy of the log that could lag, so a snapshot could be confirmed by one machine alone.

| Option | Outcome |
|---|---|
| Seat both nodes | One line, and exact. But with either node down there would be no `status`, and no `node remove --force` without a new epoch. By a search of the cases, 32 stop a node in such a site. Not run |
| Have every change wait for the copy | The same, except for `status` |
| Have only a change that saves a snapshot wait | **Chosen.** The leader asks the copy first, so that a refusal is certain |

If the copy dies between the question and the entry, a repeat of the request would find the snapshot and call it saved. So the leader confirms nothing until the copy has it. It forgets that debt if it restarts.
The snapshot is then lost only if the second node died in that instant, the first restarted, and the first is lost for good before the second returns.
That was a wrong guess: [the window was open at every snapshot](bugs/loss-two-node-site-confirms-snapshot-before-its-copy.md), and the debt is now stored.

Snapshots alone were too few: [a flush rests on the listing of its segment](bugs/loss-two-node-site-forgets-flushed-writes-when-one-node-is-lost.md). Any change to a disk's root or segments now waits too,
and so does either side of a hand-over. The disk's record decides that when it is saved, so no path can forget it. Other changes still go on alone, since `node remove --force` and a node's report of its own fault are among them.

## A removed voter that keeps its seat

Refusing the removal was the other choice. It leaves a stolen voter just as able to vote, and a death just after the check would bring the same state back. So the removal stands, and the name stays shut until the seat is gone.
With no way back under its old key, the nodes can remember that key as removed, which an earlier attempt had to give up.

## The cost

A site of up to three storage nodes needs one more command after most losses. `ls` and `show` need `--stale` while too few storage nodes are up. A blind restore asks the nodes twice, which takes 3 s more if a lost one swallows packets.
