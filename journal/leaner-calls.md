# Leaner calls to storage nodes

## The problem

A first copy of 24 disks of 1 GB, between sites of 100 nodes with four link nodes each, brought 104,551 chunks. The destination's nodes took
1.3 million questions in 295,000 calls, and 25,000 offers. Its 96 plain storage nodes used 75 processor seconds, which is over 0.2 ms a call.
The profile is flat: a quarter is system calls, and no function of ours has 2%. So calls matter, and questions that share a call hardly do.

## What was tried

Each was a switch in one build. Calls [leave on a beat](calls-on-a-beat.md), so their number follows the copy's duration, and like runs differed by
up to twice. Only the counts of questions and offers are firm.

| Change | Its own effect | Kept |
|---|---|---|
| A writer reports the rounds that all holders acknowledged, and those are not offered | 82,467 offers fell to 5,938, in two copies of 110 s on a crowded machine. Each chunk that is not offered saves six index searches | Yes |
| The claim's keeper alone answers bulk's second look-up | 547,000 look-ups fell to 430,000. The calls are below | Yes |
| A put releases its chunk's claim | 116,000 releases fell to 13,000, and calls did not fall | No: [the patch](leaner-calls/put-releases-claim.patch) |
| Puts wait four times as long for company | Nothing clear | No |

These ran three times on eight cores of an otherwise quiet machine, two rows at a time, with the first change and [reads in place](reads-in-place.md) on.
The first row ran while more was starting beside it, which flatters the others. One of its runs failed when the machine ran out of tasks.

| | Seconds | Thousands of calls at the destination | Its storage nodes' processor seconds | All processor seconds |
|---|--:|--:|--:|--:|
| None of the other three | 19, 30 | 144, 206 | 40, 58 | 133, 222 |
| **The keeper answers** | 17, 13, 16 | 128, 112, 118 | 41, 30, 34 | 124, 96, 117 |
| That, and puts release | 26, 14, 22 | 183, 109, 174 | 53, 31, 42 | 193, 97, 163 |
| Puts wait longer | 19, 14, 23 | 133, 104, 152 | 39, 30, 45 | 137, 97, 168 |
| All three | 19, 14, 27 | 116, 91, 150 | 38, 29, 48 | 133, 94, 203 |

With every switch off, beside the first row, two runs took 49 and 55 s at the destination's storage nodes, 19 and 23 at the source's, and 174 and 184 in all.
So the first change shows no gain in processor time in a short copy, most of whose offers are gathered into a few calls anyway.

Releases already rode in other calls. A put that releases also opens a gap before the second copy lands, in which another claimant copies the chunk
inside the site, and a put that is shed leaves its claim behind.

## Guards

- A report names a round by a random number, and needs every holder's yes at one version. `crates/site/src/storage/offers_model.rs` fails without any of those three.
- A report rides in the next call. If there is none, the holders offer as before, so the last writes of a burst are still offered.
- A node that gave a chunk a higher stamp than was asked for offers it anyway.
- A keeper that missed a write would call a stored chunk absent. So a client asks two owners for a minute after any node has failed, been down or full, been passed over, or had a batch shed.

## What is left

The copy lacks 3.6 GB, so the chosen row is 27 to 34 processor seconds a GB against a target of 12. Storage nodes take 12 to 15 of those, before any change to the link's coding or team.
A chunk still causes 1.7 calls at the two sites, at about 0.25 ms each. 400 pairs of link node and storage node make 10 to 20 calls a second each, whatever
they carry. Fewer link nodes or a shorter copy lower that, and leaner questions do not.
