# Checking release 0.6.0

## The problem

This release rebuilt the link node, had it borrow blocks, replaced the TLS record layer, let full nodes sweep before they have
caught up, and added quotas and changes to running flocks. [The checker](promise-checker.md) had met only the sweep. Someone who
wrote none of it read the new link, ran the checker, and judged every test that had changed. The fixes to a job's remaining bytes, to a
snapshot's date and to the test of killed senders are that person's own.

## What reading found, and running did not

**A run could wait for ever.** Runs A and B want one chunk. It leaves on A's trip, so B drops it from its queue. The source leaves
it off, and it goes back to A's queue alone. If A is then withdrawn, B waits for a chunk that is in no queue. Three runs of the
checker on that build passed, two of them tight. The schedule has no I/O, so the test is twelve lines, and a random one now covers its class.
Now the other runs are told to look again.

No way was found to seal a page above a chunk that is not durable at its job's floor. One step relied on a task's leaves being in
order without checking, and no longer does. Borrowed blocks cannot give wrong bytes, since the chunk is still checked against its name.
After a lost piece two pieces can borrow from each other, which by reading costs one wait of 2.5 s.

## What the checker gained

| Addition | Why |
|---|---|
| A customer who grows and adds disks and stops single VMs under writers, and then moves the flock | Each is a new way to lose a write or keep a stale writer. A snapshot must have the sizes of its time, and zeros in what was added |
| Runs of a flock's own blocks in another order | Its blocks were unique within nearly every transfer, so little could be borrowed. About 400 pieces then borrowed in the first 75 s of one run |
| A run with `FLOCKSHIFT_TIGHT` in CI | It replaces the patches that lowered the link's limits, which went stale with the code |

The mutant of P6 removes only the claims, and leaves the link node's own table of wanted chunks. That is enough: in seven runs
16.8 MB crossed as 20.5 to 28.0, against a limit of 18.5. With the mutant of P5, a resumed copy sent 68 MB for 13.
The other nine mutants still apply and were not run. No mutant has been written for the new customer.

## Tests that had changed

| Test | Verdict |
|---|---|
| The alert for a hold, in `api_night` | Stricter: a real hold sets the gauge |
| The damaged map | Stricter: no byte may remain after the last cycle |
| `boot_under_cap` | It counted bytes again, but allowed 80 s of the cap as a burst. 91 kB cross, so it now allows 256 KiB |
| The link node's memory | Looser: a fifth of bulk's room could drain unseen. Restored |
| The queue's and the credits' tests | Two had no successor: many disks' pages crossing at once, and credit that is partly given back. Rewritten for the schedule |
| The pacer's simulation, the model of collection, `check-upgrade.sh` | The same limits or tighter, and more cases |
| Cutting a riddled span afresh, two tests of 0.2.0's sockets, `try_take`, refusals to resize, the deadline of `--within`, an admin's `ls` | Went or changed with the behaviour that they tested |

## The table of failures

Each row of [the manual's table](../docs/failures.md) was tried on a running cluster, by the checker or by hand, except a lost rack,
a killed export or `verify`, and the hour for which a killed import is kept. A dead node's data had three copies again between 591 and 622 s.
Four rows were corrected. The largest change: on a full site a guest's writes are not refused at once. They went on for 48 MiB.

Two messages were wrong and have been fixed. One error said both that nothing was changed and that the request may have taken effect.
And after `promote --force`, `status` said that the promoted flock's VMs waited for data.

Just after a full site restarted, three cycles in one second once freed nothing, and named a failing fold's hold. That looked like a
deadlock and is not: the fold takes a new hold at each try, and in four more trials the first or second cycle freed the space.

24 snapshots that raced for 8 places in a quota, with a link node killed, took exactly 8.

## Runs on one machine

The machine had a load of 60 to 200 on 32 cores. `scripts/check-upgrade.sh` passed from release 0.5.0 to the first of these builds.

| Build | Seeds and options | Acknowledged writes | Result |
|---|---|--:|---|
| Before the fix above | 11; 12 tight; 13 tight with `--fast-link`; 21 with four kinds of fault | 84,458 | Passed |
| After it | 2 tight; 31 with `--seconds 280 --nodes 7 --link-nodes 5` | 88,543 | Passed |
| With borrowing | 1; 2 tight; 41 with kills and pauses | 73,337 | Passed |
| The same | 51 and 52, tight, with `--seconds 280 --nodes 9 --link-nodes 7` | 126,258 | **Both failed** |
| With the two changes below | The same | 115,140 | Passed |

**A job understated what was left.** In both, a resumed copy sent 14.1 MB after saying that 9.5 and 9.9 remained. That is what every
other run sent, so the figure was wrong and not the resuming. A task counted a chunk as arrived once it had left it to another
holder, and a relieved task counted at both its nodes. The figure never rises, so one bad poll stayed. It took many link nodes and quick
relief to show. Now a run counts only what it has seen become durable, and a relief counts nothing. The same seeds then said 13.2.

**38 MB stayed at a site after everything was deleted,** once. The likely cause is the checker's: a scheduled copy that has begun
outlives `protect --off` and both deletions, and brings the flock back. That was reproduced by hand, and fits the size and the timing,
but the run's catalog was not kept, so it is not proved. The checker then waited for that copy, and records the flocks and jobs that remain.
The product was [fixed later](schedules.md#a-deleted-flock-that-came-back), and the wait removed.

**`killed_senders_resend_nothing_confirmed` failed 5 runs of 13,** by 3.3 to 5.2 MB against a slack of 3 MiB. Its wire delivers
and counted what a dead sender had in flight. It now counts only connections that were opened after the kill. A slack of 1 MiB then failed
2 runs of 30, at 1.2 and 1.3 MB, for a reason not found. It is 2 MiB, which is less than the test's first stage confirms.

## On 29 machines

Commit 29876a1. Each site had four link nodes, eight storage nodes and two hosts, each on its own machine, at 80 ms and 100 Mbit/s.
Two such pairs of sites shared the machines and the faults, one of them tight. The checker's clients ran on one more machine, and reached
the hosts' sockets through a relay. Link bytes were counted from packets at the link nodes. One counter dropped 193 packets, at east, which in the trial of P5 receives only requests.

| Seconds | Fault |
|--:|---|
| 47 to 69 | The link was cut in a copy, and both sites lost power |
| 113 to 174 | In turn: a storage node of each site lost power, the link was cut, a voting link node of each site was paused, and another lost power |
| 183 to 210 | A storage node was cut off. Then one of each site lost power and its disk |
| 219 to 258 | A host of each site was paused, a host lost power, and the link was cut one way |
| 266 to 301 | All of west lost power. Then east was split in two |
| 307 to 326 | An east storage machine was destroyed and removed by force. A west voter lost power and its disk |
| 339 to 364 | All of east lost power. Then two west storage nodes did |

| | Usual | Tight |
|---|--:|--:|
| Acknowledged writes, and reads | 55,937, 18,919 | 61,395, 20,336 |
| Cuts among writes, exports, runs of `verify` | 184, 295, 131 | 207, 349, 169 |
| Moves, live ones included | 77 | 105 |
| Writes sent after a fence | 19,301 | 19,986 |
| P5: MB sent after the power cut, and MB that remained | 78.3, 76.2 | 78.3, 75.9 |
| P6: MB sent for 16.8 that three wanted, and for 16.8 that were held | 17.4, 0.3 | 17.7, 0.1 |
| Numbers that the live guest counted, none twice | 3,683 | 3,651 |
| Bytes stored at the end | 0 | 0 |
| Result | **One rule broken** | Passed |

**A snapshot passed for newer than it was.** One scheduled copy of 30 was a true cut, but 1.3 s older than `age_s` said, and the checker allows
one second. Snapshots were dated at their commit, so a slow fold understated what a promotion would lose. They are now dated from
before the cut. That fix has not been run on separate machines, nor has the later e1202b4.

The power cuts did lose unflushed writes, as P1 allows: told of no outage, the checker finds 54 and 12 stale reads and cuts. Told of the two, it finds none.
The live guests booted again only after their site had lost power. No surviving log had a panic. This is one run of six minutes, with small flocks.

## The second check

Commit 331ce55, by another who wrote none of the product. Every change to product code since the first check was read.
Reading found no loss, wrong answer or hang, and no test had become looser. The run on separate machines found one fault.

### A guest that nobody started

West lost power just after a live move had paused its guest, and as the move was being cancelled. The job ended `cancelled`, the flock
said `running` and the site `ok`. But the VM said `starting`, with no error and no QEMU, for the seven minutes until a `launch`. Its disk was exact.

A move that is given up makes a new assignment for a paused guest, and then starts only the VMs whose hosts are up. Skipping a host is right for an old
assignment, which the host either runs or finds when it starts. But an agent takes on a new one only when asked. By the logs' times, this host
read its assignments within 0.2 s of the job's end, before it can have counted as up.

That suggested a wider window, and [left-paused.sh](promise-checker-0.6.0/left-paused.sh) shows it on one machine: a host that is merely paused
while the move fails keeps its guest paused for good. `launch` resumes it with its memory. P8 excuses a failure of the guest's own host, so the rule
that broke is that of progress. The fault is older than the changes that were read, and no run on one machine had met it.

The job must be able to end while the host is away, so the agent [now takes on such an assignment by itself](live-hand-over.md). The script failed
before that change and passes after it.

### On the same 29 machines

The layout was as above. The link had 100 Mbit/s for the trials and then 1 Gbit/s, and the usual pair also carried copies of 128 MiB. Each pair had 420 s of load.
The byte counters dropped no packet.

| Seconds | Fault |
|--:|---|
| Before the load | The link was cut in a copy, and both sites lost power |
| 10 to 72 | In turn: a storage node of each site lost power, the link was cut, a link node of each site was paused, and another lost power |
| 80 to 104 | A storage node was cut off. Then one of each site lost power and its disk |
| 115 to 157 | A host of each site was paused, a host lost power, and the link was cut one way |
| 163 to 181 | The link lost 1% of packets, repeated 1% and reordered 2% |
| 188 to 244 | All of west lost power. Then east was split in two, and a west host was cut off |
| 252 to 276 | A west link node lost power and its copy of the catalog. Then all of east lost power |
| 298 to 333 | An east storage machine was destroyed and removed by force. Two west storage nodes lost power |

| | Usual | Tight |
|---|--:|--:|
| Acknowledged writes, and reads | 89,589, 37,308 | 99,367, 32,001 |
| Cuts among writes, exports, runs of `verify` | 380, 661, 311 | 416, 659, 328 |
| Moves, and the live ones among them | 210, 92 | 172, 48 |
| Writes sent after a fence | 28,399 | 30,906 |
| Scheduled copies read, none older than `show` said | 76 | 68 |
| P5: MB sent after the power cut, and MB that remained | 115.6, 113.1 | 19.9, 18.9 |
| P6: MB sent for 16.8 that three wanted, and for 16.8 that were held | 17.2, 0.4 | 17.5, 0.2 |
| Numbers that the live guest counted, none twice | 6,057 | 3,039 |
| Stored at the end | Nothing | The guest above, in under 40 kB a site |
| Result | Passed | **The guest above** |

No `verify` missed a chunk, and no node panicked or exited. The live guests booted again three times, each within 4 s of power returning to a host or site.
The checker reports those under P8, since it is not told of lost hosts, so they were matched to the faults by their times.
Told of no outage, it finds 50 and 62 stale reads and cuts, so the power cuts did lose unflushed writes. Told of the two, it finds none.

### After the fix, on 21 machines

Commit 29637b0, with three link nodes, five storage nodes and two hosts a site, for 290 s at 1 Gbit/s. The trials of P5 and P6 were left out, as the link's code was the same.
Twelve times an agent was frozen, for up to 14 s, at the moment that it had paused its guest for a move. In four of those its whole site then lost power.
The link was cut once, a storage node lost its disk, a link node lost power, and each site's hosts were cut off.

| | Usual | Tight |
|---|--:|--:|
| Acknowledged writes, and reads | 59,829, 22,852 | 63,119, 19,027 |
| Cuts among writes, exports, runs of `verify` | 189, 339, 165 | 208, 362, 188 |
| Moves, and the live ones among them | 78, 22 | 91, 31 |
| Live moves that failed with their guest paused | 8 | 3 |
| Bytes stored at the end | 0 | 0 |
| Result | Passed | Passed |

Every guest ran on unasked. They booted again five times, each within 4 s of power returning to the site that had it. The agent does not log that it has taken on an assignment,
so the record does not say how often the fix did that and how often the job did. On one machine, seeds 106 to 109 passed with 89,095 writes, and so did the upgrade from 0.5.0.

By reading, the fix had one small cost. After a reboot, a host would also start a guest that once came by a live move without waiting for the VMs that it is `after`.
The author then had it skip the launches that recovery found. That one statement came after these runs.

### On one machine

| Run | Result |
|---|---|
| Seeds 101 and 104, and tight 102, 103 and 105, with 117,000 writes. 104 and 105 were of 331ce55 | Passed |
| `scripts/check-upgrade.sh` from 0.5.0 to 331ce55 | Passed, with 5,381 writes |
| The eight mutants that need no power cut | All caught. The one that ignores holds showed as missing chunks, which its patch now accepts |
| The four tests that nothing confirmed is sent again, with the mutant of P5 | All fail, so counting only new connections has not blunted them |
| About 70,000 writes of a few sectors to an arriving disk with its link cut, with hosts and storage nodes killed, three times | Read back exactly, as did a clone that was cut meanwhile |

The checker now fails a run that leaves a deleted flock listed, and makes a quarter of its scans in order, since only those meet a host's joined slices.

Two runs at a low priority, under a load of 130 to 160 on 32 cores, broke a limit. In one, the trial of P6 carried 18.8 MB against 18.5. Its copy took 11.6 s
for the usual 2, and reported 15 chunks sent again, as P6 allows after a stall. In the other, the trial of cuts was still exporting after 60 s,
where it usually takes 11. Its logs were not kept, so a hang is not ruled out. The next 819 exports of those trials took at most 0.6 s.

By reading, a job's remaining bytes can still be too few. When a relief finishes first, its task counts at both nodes until the straggler hears of it,
and a poll in that moment stays. That was not reproduced.
