# Checking past one failed node

## The problem

The checker passed on release 0.5.0, which vouched for lost chunks, rolled flushed writes back and stopped with two nodes
down. It dealt one failure at a time, and damaged one node's files at a time, so it could meet none of those.

## Choices

- **Damage by content.** Noise at random offsets cannot spoil every copy of one chunk and nothing else. The checker's blocks
  do not compress, so it searches packs and journals for a block's first 16 bytes. It still knows neither format.
- **Each fault brings its own flock.** Losing a tenant's chunks for good would need an excuse in every rule. The tenants go
  on beside it under the unchanged rules. Journal damage that can be repaired does hit them: each of the last few hundred
  writes is spoilt in all copies but one, a different one each time.
- **No deadline for two nodes down.** The nodes stay down until a flock has been written, cut and moved both ways, so a
  stall is a failure on any machine. The longest wait is printed, not judged. It was 0.2 to 1.6 s on a busy machine.
- **Two copies are counted in the packs.** `verify` would be the system's own word.
- **A site is filled by shrinking it.** A fixed capacity small enough to fill quickly would also fill by chance under the
  rest of the load. The nodes restart with 16 MiB of room, and the link is capped so that the site fills before the move ends.
- **A scheduled copy is a cut no older than `age_s` says**, give or take a second. The client never learns when a schedule
  cut, so the site's claim is the window, and the writes on record test it.
- **P8 uses a boot sector, not Linux.** It keeps one counter on its disk and in 128 pages, compares them 18 times a second
  and prints each number before storing it. A mismatch is a torn cut, and a number printed twice is a guest that ran twice.
  It sleeps between ticks, so it fits on two cores beside 14 nodes.

A first version of "two down" failed because it took two of three voters. That was the checker's fault.

## Would it have caught 0.5.0?

One run each, with `--only` and 30 s of load.

| Fault | Verdict on 0.5.0 |
|---|---|
| Chunks lost | `status` never named the snapshot |
| Journals damaged in different writes | 298 reads broke P1, and 26 broke P3 |
| One write damaged in every copy | 6 reads gave the bytes from before a FUA write |
| Two nodes down | Snapshots failed, and a move and an import hung |
| A site filled (on the commit before collection passed open holds) | Two cycles freed nothing, both moves stalled, and `stop --force` failed |

Mutants P1, P2, P3 and P4 were run again on 56feb01, and each was caught. The other seven were not repeated.

## What it found in 0.6.0

Two runs of 56feb01, on 32 cores with a load near 250, each met a race that the runs before had not.

- **A live move booted its guest although no host was lost.** The destination's agent was killed just after the hand-over,
  and was back 4 s later. Within 0.7 s the job had given that host up, and booted the guest on another. The first version
  of the rule excused a boot near any killed agent, and would have passed this.
- **A refused import stopped collection on a full site.** It was tried again each second. No cycle ran for 35 s, until about 30 s
  after its last refusal, which is the grace that a commit takes.

Both were then fixed by reading, since neither repeats on demand. A launch now waits 20 s for the host that has a guest's memory, and an import whose request fails gives its grace back.

A third run left a site full for good, because its nodes had restarted while full. [That has its own entry](sweeping-while-behind.md).
The checker now restarts every storage node of the site that it has filled.

## Upgrading 100 machines a rack at a time

East had 100 storage nodes in ten racks, on separate VMs of one core. Five had two cores, and were also voters and link
nodes. West had five nodes and stayed on 0.5.0, 80 ms away. The checker ran with `--config` on the machine of all four hosts.
East's hosts and link nodes were upgraded first, since only they need the code for stand-ins. Then every 25 s a rack was
stopped, one more node was killed with SIGKILL, and all came back about 14 s later. Three of the ten killed were voters.

**The first try failed.** Each node asked `ok-to-stop` and stopped at once. Four racks passed, because their ten nodes asked
within the same second. In the fifth, one node asked after the other nine had stopped, and was refused for the whole minute
that they waited for it. The refusal named a healthy node of 0.5.0. That node owed the stopped ones repairs, and did not know
the call that tells such debts from others. So in the upgrade from 0.5.0, ask for the whole rack before stopping any of it.
The later racks then overlapped, with about 20 nodes of five racks down at once. The record of 155,473 writes and 113 moves
broke no rule on data, and the run failed for the nodes that were left down.

**The second asked first, and passed**, with a development build of c6134c1: 64,540 writes, 185 cuts and 48 moves. No job
failed and no node panicked. `ok-to-stop` and stopping took at most 3 s.

| At east, from asking until `healthy` | Count | Slowest |
|---|--:|--:|
| Racks | 10 | 22 s |
| Writes and flushes | 23,358 | 0.4 s |
| Snapshots | 60 | 0.9 s |
| Reads | | 4.7 s in one rack, otherwise 0.9 s |
| Moves that ended, either way | 30 | |

The slow read was not explained. The flocks were small, so repair had little to do, and killed processes reset their
connections, which is kinder than a silent machine.
