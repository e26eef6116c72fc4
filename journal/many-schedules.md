# A thousand schedules

## The problem

Every turn made a snapshot, at 45 commits, and a copy, even of a flock that had not changed. Nothing bounded the cuts under way, so overload reached the guests.
An idle turn needs only to learn that nothing changed, and to store that time at both sites: two commits.

## Options

| Option | Result |
|---|---|
| Never snapshot an unchanged flock | Not built. The manual of 0.7.0 promises one in every interval, and programs wait for those |
| Keep the time in memory only | Not built. The standby needs it most after a disaster, and a restart would lose it |
| A budget of idle snapshots a second | Not built. Nobody could say which flock gets one |
| **Note the time instead, at a site with over 50 schedules** | Chosen |

A disk with no journal segment has every flushed write in its root, so the records alone can show a flock unchanged, and no host is asked.
A segment stays for a minute after the last write. Such a flock is cut, and the cut is dropped if it equals the last snapshot.

Three things would have made the age untrue, and each forces a real snapshot: a copy that failed, a standby that may hold a later snapshot, and a change of `--disks-only`, which only copies carry.
The standby never stores a time that is ahead of its own clock.

The brake is a throttle of 16 turns for each link node, and no cut for up to a minute while the last copy is queued.
At 15 s, an hour of 1,000 busy flocks' jobs would be 480,000 records, so those beyond 5,000 go after five minutes.

## Figures

200 flocks of 40 disks every 15 s, both sites together. Single runs of release builds, at a load of 100 to 220. The changes were not measured one by one.

| | Before | After |
|---|--:|--:|
| Idle: cores; reads a second | 3.2; 4,694 | 0.45; 199 |
| Idle: commits a second | 737, in another run that had fallen behind | 27, which is 2.05 a turn |
| Idle: worst age, s | 15 | 14 |
| Zipf writers: cores; reads a second | 4.1; 4,800 | 1.5; 2,087 |
| Zipf writers: worst age, s; load | 16; 122 | 23; 219 |

The last two rows are no fair comparison: on the busier machine the writers made half as many writes, to 146 flocks in place of 177.
A run of 1,000 flocks was given up, since it got under two cores. So 15 s at that size is not shown here.
