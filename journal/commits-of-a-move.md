# The commits of a move

## The problem

A move of 40 disks took 260 commits at 0.7.0, and the aim is 30. The protocol needs about 14: eight at the source, from the request to the last letter, and six at the destination.
Every reservation read all others, so the destination's commits conflicted.

## What changed

- The destination lets collection past its hold, records that it has room, and stores its last figures in commits that it made anyway.
- Reservations are in 256 shards. Whoever adds them all up shares half of the free room among the shards, and a reservation within its shard's share reads no other shard.
- A quota check for a 128th of the quota, with under half of it used, writes one of 64 slots in place of the total. Its effect on conflicts was not measured.
- A node stores its transfers' figures at most five times a second in all, and only if they changed. A source that has only to wait is answered when they do.

## Figures

Flocks made as for the estate benchmark all move at once, and every disk is checked. Counts are the leaders' metrics for each flock, at both sites together, from single runs on an overloaded machine.
The changes were not measured apart, and the second row also has the hosts' reconciler.

| | Commits before | After | Conflicts before | After | Reads before | After |
|---|--:|--:|--:|--:|--:|--:|
| 100 flocks of one disk | 38.1 | 26.9 | 5.9 | 0 | 236 | 213 |
| 40 flocks of 40 disks on 8 hosts | 164 | 72 | 4.4 | 1.0 | 1,130 | 699 |

In the first row the whole gain is the destination's, from 21.9 to 10.6. **The aim is missed for 40 disks.**

## Not built

| Option | Why not |
|---|---|
| Reserve first, then check against a mirror | It takes a second commit to confirm, and a doomed reservation can get a sound one refused |
| Figures only in the runner's memory | Every reader would wait for a link node that is paused, and figures would go back when one dies |
| Figures only at each 2% | A transfer of ten hours would show nothing for twelve minutes |
| No first cut of an idle flock | The cut also stores the boot profiles |
