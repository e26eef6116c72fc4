# Schedules

## The problem

A repeat move sends a day's changes inside the night's window, and a lost site loses a day. Copies
by day use the link's idle hours and leave the move one interval to send. They need a schedule that
outlives any node and goes where the flock goes.

## The shape

Three were weighed on paper, and only the last was built.

| Shape | Why not, or why |
|---|---|
| One endless job for each flock | Jobs are built to end: queues, alerts on stalls and `job wait` would each need an exception |
| A `copy` of the present state on a timer | A cut link stalls the copy, and so the snapshots, just when they matter most. An idle flock gets no new snapshot, so its copy would seem to age |
| A record, and one transaction that starts whatever is due | It starts ordinary jobs, so the runner of copies and moves did not change at all. Two nodes that both think a schedule theirs conflict in the catalog, so it needs no fence |

Snapshots and copies are due separately. A snapshot is due in each interval, and a copy whenever none
is under way and the newest snapshot has had no try. The age is then read from the flock's own list
at either site, with no further state.

A stopped flock is snapshotted inside that transaction. A job would take the flock's lock, and `rm`
or `restore` would then fail now and then for no reason that a user could see.

**Following the flock.** The plan rides on every letter about a job, about 200 bytes before compression.
Sending it only with a hand-over would leave a promoted site without it. Plans are ordered by the term
in which they were set and a count, so a late letter cannot turn protection back on.

**Its jobs.** 200 flocks at 15 minutes make 269,000 jobs a week at the source, and `job ls` and every
scrape read them all. Those that went well are pruned after an hour. Pruning raises the horizon below
which offers are refused, which would have refused any move that had queued for an hour. So schedules
have a horizon of their own.

## A loss that the first test found

A fenced site saves its later writes as `fenced-…`, unless its newest snapshot holds them already.
With a schedule, that newest snapshot was often an `auto-…` made while the link was down. The site
then became the standby and pruned it, with the only copy of those writes. The test passed once and
failed once, by whether a snapshot fell after the last write. A scheduled snapshot now never counts
as having saved anything.

For a like reason `promote` passes over `fenced-…`. Its time is that of the site's return, so it
would look newer than a copy with later contents.

## A deleted flock that came back

A scheduled copy is an ordinary job, and a job outlives its flock on purpose: a user may `rm` the source as soon as `copy` has begun.
So the last copy outlived `protect --off` and a deletion at both sites, and made the flock again at the standby.

| Design | Why not, or why |
|---|---|
| The standby remembers when it deleted a flock, and refuses older offers | It compares two sites' clocks. It would also refuse a user's own copy, whose source may be gone |
| `--off` and `rm` cancel the job | Each way of ending a schedule needs its own call, and an offer that a cut link has held up still arrives |
| **A copy goes on only while its schedule names it, and a site that lacks the flock asks back before it takes an offer** | One rule covers `--off`, a new standby, `rm` and a move. The question is asked after the flock is seen to be gone, so no clock is needed. It costs a schedule's first copy one round trip |

A user's own copy still arrives after both deletions, unless it is cancelled.

**Dates.** A copy's age counts from its snapshot's date, so that date must not be later than the cut. The first fix covered `snapshot` and missed
`copy` of a running flock. The cut now carries its own time. A test writes without pause, and compares each date with the first write that its snapshot lacks.

## A day's link bytes

`bench/warm.py FLOCKSHIFT day MINUTES`. Four disks of 256 MiB, whose blocks compress to about half,
change by 3% (31.8 MB). Five sixths of that is written once, in runs of 64 KiB. The other sixth takes
200 updates of 200 bytes a minute, by Zipf's law. The clock is skipped, and `copy` does what a schedule
would. Bytes are the emulator's, both ways, from one run each. The last copy was compared byte for byte.

| Interval | Changed blocks, summed over intervals | On the link | Against nightly | The last copy, which a move would wait for |
|---|--:|--:|--:|--:|
| One a night | 32 MB | 17.6 MB | 1 | 17.5 MB |
| 60 minutes | 141 MB | 31.6 MB | 1.8 | 1.2 MB |
| 15 minutes | 298 MB | 40.1 MB | 2.3 | 0.43 MB |
| 1 minute | 687 MB | 77.5 MB | 4.4 | 0.04 MB |

At 15 minutes the changed blocks are 9.4 times the night's and the link bytes only 2.3 times, because
each block is coded against its last version. A guest that encrypts its disk gets none of that, and
would send the second column. Letters and the rest of the protocol are 0.7 MB of the day at 15 minutes,
and 9.4 MB at one. That run took a quarter of an hour, so it includes that much idle traffic.

## 200 flocks

`bench/warm.py FLOCKSHIFT fleet 60`, development build, three nodes a site at 80 ms. 200 served flocks
of two 64 MiB disks each got 15 minutes' worth of 3% a day in every 60 s, so rounds came 15 times as
often as they would. In 1,807 samples over four minutes the age had a median of 30.1 s and a worst of
60.9 s. None of 1,208 copies failed. A round cost 26.8 kB on the link for 41 kB changed, and 0.5
processor seconds at both sites together, counting the writes and the sampling too. The machine's load
was 75 to 110 on 32 cores. A first run ended with "the catalog did not answer" while that load passed 240.

That shows the scheduling, and not the bytes of large flocks. Those are arithmetic: 3% of 600 TB is
18 TB a day. With the table's ratios that is 23 TB on the link, or 2.1 Gbit/s around the clock. With
busy blocks that do not code at all it would be 169 TB, which a link of 10 Gbit/s cannot carry.
The age then grows by itself, since a copy skips to the newest snapshot, and the alert fires.

## Freezing

It is asked for in the flock file and not on the command, because the guest needs a virtio serial port
from its boot. Giving one to every VM would change the hardware of stored flocks.

The thaw is the host's duty alone. It marks the launch before it asks the guest, and clears the mark only
on a confirmed thaw. Had the job owned the thaw, a link node's death or a lost catalog would leave a guest
frozen. After the cut the job asks whether the freeze lasted, so no clock decides what is saved.

A guest that does not answer fails the snapshot. Falling back to an unfrozen one would hand over,
unmarked, the thing that the user asked not to get. A schedule shows the error and its copy ages.

The test boots Debian's `qemu-ga` in a writing guest. ext4's `needs_recovery` flag is set in a plain
snapshot, and clear in a frozen one. The deadline and the thaw by a later agent are tested against a
stand-in for `qemu-ga`. The guest stays frozen until the whole cut returns, not just until its writes
are held, so a slow cut lengthens the freeze.
