# A voter that comes back with an old or empty disk

Raft assumes that a voter remembers. One that was wiped or rolled back does not, cannot tell, and openraft has no
switch that stops it voting. So the rule sits in the RPC layer: `Gate` in `crates/catalog/src/server/recovery.rs`.

## Rules tried

All four are in the stateright model, `crates/catalog/src/server/tests/model.rs`, and the three losers stay there as
tests that must find a loss. Each run has two campaigns and one lost disk.

| Rule | Voters | Result |
|---|--:|---|
| Plain Raft | 3 | Loses an entry in 7 steps |
| Abstain until a leader has sent its log | 3 | Loses one in 8. The leader that catches the voter up is one that it had already voted out. It would also deadlock a restart of the whole site |
| Poll three of four peers, then respect their best term and log | 5 | Loses one in 13 |
| That, and doubt whoever did not answer | 3 | Safe in 1,053,592 states, with one more plain restart |
| | 5 | Safe in 4,872,103 states |

The third was the starting design. Its quorums do intersect, but not in time:

1. Leader L sends an entry to C, and counts C's acknowledgement.
2. C is rolled back. It polls B, D and E, and none has the entry yet.
3. B stores the entry. L counts L, C and B, and commits.
4. C, D and E elect a leader that lacks it.

Three voters are immune, because there the poll includes everyone. The fix is for the poll to name the absent. Those
who answer then refuse whatever campaign or leadership an absent peer had at the time, so step 3 cannot happen. It
costs an election only if the absent peer was a live leader.

Two other fixes were reasoned about and not built. Requiring all four answers would stop a site with one dead voter
from restarting. Carrying boot numbers on every acknowledgement needs the leader to take back what it has counted,
which openraft cannot do.

## Outside the model

- **A disk from the site's first minutes** names one voter, which wins an election without sending anything, so the
  gate never sees it. Hence elections stay off until the log has caught up, and a lone voter also polls the voters
  that it saved outside its data folder. Only a leader's word updates that list, or a rolled-back node would
  overwrite it.
- **The best log may die with its node** before it is committed, leaving a floor that nobody can meet. A stranded
  voter polls again, and the new floor replaces the old. For that reason reports pass on term floors but not log floors.
- **Changes of members** are covered only by the simulation and the cluster tests.
- **Five voters with a second restart**, the case for inheriting doubts, did not finish in 42 CPU-minutes. It found
  no loss in that time. The inheritance is reasoned, not proved.

## What the simulation found

- Clients waiting for the search for a leader could hand its lock to each other for ever, with none of them
  searching. It showed as 16,000 connections with no simulated time passing. The tests on real sockets passed with it.
- In 3 of 120 seeds a voter stayed behind for over 40 s. Its snapshot had gone down a silently dead connection with a
  flat 60 s limit. Limits now grow with size from 3 s, and those seeds pass.
