# Metering

## The problem

A site showed only what each project holds now. A bill needs the month, and metering may add no commit to a move or to a schedule's turn.

## Hours

| Option | Verdict |
|---|---|
| Leave it to Prometheus | Its gaps and its retention would decide the bill. Not built |
| Sample every 30 s | A VM that runs for 20 s costs 0 or 30, and a customer can learn the beat. Not built |
| A running total that each launch updates | All of a project's launches would conflict over one record. Not built |
| Events alone | A restore edits flocks outside any transaction, and one missed event is billed for ever. Not built |
| **Samples, corrected by events** | Each reading starts from what the flocks hold now, and goes backwards through the events since the last |

An event is a write under a new key, in the commit that changes the flock. It conflicts with nothing. Only changes of VMs and disks make one, so snapshots' bytes are merely sampled.

A report works the unread time out in the same way and writes nothing. A first plan had it take a reading. Then two nodes whose clocks differ by an hour would have counted
15 minutes at every other request. That can still happen once each time that the meter passes between such nodes.

## Link bytes

At first a job's record had its bytes, and waves added theirs when they listed a copy. Testers found three ways for bytes to go uncounted, and under faults the two sites differed by up to 12%.
Each kind of work had to remember to count, at both sites, however it ended.

| Option | Verdict |
|---|---|
| Mend each path | Not built. A lost answer would still leave the two sites apart |
| Count at both ends of the link | Not built. They differ by whatever was in flight at a fault, and the source does not know a request's project |
| Post an event for each batch of bytes | Not built. A commit whose answer is lost would be counted twice, or not at all |
| **Running totals at the receiving link node, which the sending site copies** | Chosen. A total only rises, so storing or telling it again is harmless, and each start of a node has its own |

The totals ride in the commit that link nodes make for jobs' figures four times a second. Guests' memory had no such commit, and now makes one.
The sender asks, and the receiver does not tell, so a restored sender catches up with nothing to remember. It asks only while it has sent something, and for each report.

A job from an earlier release still counts by its own record. One that goes on after the upgrade keeps the figure that it had then, and the totals have the rest.

Link bytes depend on what the destination holds for other projects, and so a project's credential does not get them. For the same reason snapshots count by their own bytes, and not by what they add
to the store. That overstates a schedule's snapshots many times, so price it accordingly.

## Times

`bench/portal.py BINARY 300`, once, with a quick build on 32 cores at a load of 100 to 160. Each row is of five commands.

| | Median, ms | Worst, ms |
|---|--:|--:|
| `usage`, with 17 flocks | 128 | 181 |
| With 333 flocks of 101 projects | 202 | 233 |
| The same through the API | 65 | 149 |

Each reading and each report of all projects goes through every flock's record. That has not been timed with thousands of flocks that have long histories.
