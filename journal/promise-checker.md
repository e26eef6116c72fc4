# The promise checker

## The problem

Each crate's fault tests were written with its code, and share its author's assumptions. The promises
needed a judge that knew only what users are told. So the checker was written from the design and the
manual before any source was read. It is in Python, which rules out shared code and needs no build.

## Choices

- **Blocks that name themselves.** Each 4 KiB is an 8-byte number and a SHAKE stream of it. A block read
  is one integer in the record, and nothing compresses, so link bytes can be counted against data.
- **Intervals, not a search.** With unique values, a block could have held a value from the start of its
  write until the end of the first write that began after that one ended. A read must meet that
  interval. A cut is right if all its blocks' intervals share an instant, which is exactly P2. This is
  weaker than linearizability in one way: two reads may disagree about a write that is still in flight.
- **No timeouts on NBD requests.** A request given up on a paused host could land after later ones, and
  would look like a fault of the system. QEMU waits too.
- **Quiet trials for P5 and P6.** Under mixed load the bytes that must cross are not known closely
  enough, and a job's `link_bytes` is the system's own word. Alone on the link, a sound build carried
  1.01 to 1.02 times what was needed, so the limit is a tenth.
- **The run lasts until its races have happened.** On two busy cores, three tenants finished three moves
  in the whole run. A fixed time would pass with nothing tested, or fail at random.

## Broken guards

One run each, at seed 1, of one development build with every patch of `checker/mutants/`, each behind
an environment variable. Times include about 30 s of trials, on 32 cores with a load of 90 to 160.

| Patch | What it breaks | Verdict | After |
|---|---|---|--:|
| P1 | Journal recovery forgets the last entry | P1: a block lacked its last acknowledged write (two runs) | 54 s, 45 s |
| P2 | A cut holds no writes | P2: one block was 0.16 ms older than the others allowed, within 15 cuts | 93 s |
| P3 | A read that waits 10 ms for the link gets zeros | P3: 32 reads | 39 s |
| P4 | Marking skips each pin's first root | P4: `verify` missed chunks, and a copy stalled | 64 s |
| P4-holds | The sweep ignores open holds | progress: a copy stalled for good on a collected page | 65 s |
| P5 | A transfer trusts no seal or stored chunk | P5: 33.8 MB crossed where 12.8 MB remained. P6 too | 50 s |
| P6 | Claims are ignored | P6: 21.2 MB crossed for 16.8 MB | 36 s |
| P7 | A forced stop or move does not fence | P7: 24 violations. P1 too | 52 s |

The first run of the P4 patch was reported only as a lack of progress, because the copy stalled before
anything was read. A stall is now followed by `verify` of every kept snapshot. P4-holds is still named
that way: from outside, a transfer's lost chunk looks like any stall. P2 depends on a race of under a
millisecond, so a short run may miss it.

It did, when the patches were run again after the list of faults had doubled: the other seven were caught
within 104 s, and P2 passed with 74 cuts. The hosts of one machine hear of a cut within less than a write's
time of each other. A trial now stops a host for 10 to 40 ms again and again, under six writers and 30
cuts. It caught P2 at five seeds of six, each time in one cut only, and then missed it in the
one run on the release's commit.

More of the same would have helped little. A cut first asks every host whether it is ready, so a stopped host delays
that question and then gets the order to hold at once, like the others. And each writer was already stuck on the stopped
host, with a write that began too early to matter. The next trial keeps one of two hosts frozen at all times, stopping
the one before it wakes the other, so one of them always gets the order late. Fresh writers set out throughout each turn.
Over seeds 1 to 12, at a load of 40 to 100 on 32 cores:

| Trial | Runs that caught P2 | Torn cuts in each run |
|---|--:|---|
| Hosts stutter, 30 cuts | 9 of 12 | 1, 1, 3, 1, 0, 1, 1, 0, 0, 1, 1, 1 |
| Hosts freeze in turn, 20 cuts | 12 of 12 | 12, 12, 13, 13, 15, 19, 15, 16, 16, 15, 13, 15 |

Both stay. The checker once closed a socket that refused its first request, because a host could take its new connection
for an old one's return. Now that [such a socket is retired](forgotten-hypervisors.md), it keeps every socket, and a fenced
guest goes on dialling.

## What it found

| Seeds | Finding | Outcome |
|---|---|---|
| 1, 2 | A restarted storage node hung and stayed down | The build predated the fix of a deadlock between two catch-up pulls. It has not recurred since |
| 3 | A copy of data that the destination held sent two chunks | The rule was wrong. The import had borrowed a boot profile: by hand, 0 chunks crossed before any boot and 2 after. An image that shares nothing must send 0, and one that may borrow, 2 a disk |
| 4, 5 | About 30 MB stayed after everything was deleted, and `gc` named no cause | A `verify` whose node was killed kept its pin for an hour. Deleting a flock now ends such pins |

For the last, the rule was first loosened by a snapshot for each reader that a fault had met. That
would have hidden any leak of that size, so it was taken back and the system was fixed.

No run lost a write, read a wrong byte, tore a cut or had two writers.

## Power cuts on one machine

A killed process keeps its unsynced writes, so the runs above tested no sync, and rented machines could
not be counted on. A library preloaded into the node could have dropped writes, but it would have been
a model of a file system written by us. A guest kernel is the real thing, and it also brings its own
clock and TCP. KVM hangs on the machine at hand, so the guests are emulated.

- **Make the kernel lazy.** ext4 commits every 5 s and flushes after a rename, which would hide most
  missing syncs. The guests mount with `commit=600,noauto_da_alloc`, and three boots in four never write back.
- **Route, do not bridge.** Each card has a tap and a subnet of its own, so a partition is one
  `ip rule … blackhole` per direction. The outer kernel has no netem, so the delay is on each guest's second card.
- **Hosts are machines too.** socat relays their Unix sockets. Cutting a host's power also aborts the
  checker's connections to it, as its guests would die with it.
- **A crash before the cut.** A restarted process finds its unsynced writes in the page cache, and might
  vouch for them. One fault restarts every process of a site and only then cuts its power.

### Making it fast enough

The first guess was that emulated AES and hashing cost the most, and that a newer QEMU, which uses the
real processor's AES, would be several times faster. It was not. One run each, of a one-node site on one
core of a machine with a load over 100; rows of one group ran at the same time:

| Group | Emulator and processor | Import of 16 MiB | Export |
|---|---|--:|--:|
| 1 | QEMU 7.2, Westmere | 5.5 s | 2.8 s |
| 1 | 7.2, `max` | 6.6 s | 5.3 s |
| 1 | 7.2, `qemu64` (no AES) | 12.9 s | 11.1 s |
| 2 | 7.2, Westmere | 3.6 s | 2.6 s |
| 2 | 10.0, Westmere | 3.7 s | 2.6 s |
| 2 | 10.0, Sandy Bridge | 3.3 s | 1.9 s |

Tuning malloc or huge pages in the guest changed nothing. So the load had to shrink, and it took four tries
on six cores to fit it. None of the first three broke a promise, and none tested enough to pass.

| Try | What happened |
|---|---|
| The processes' load | The first trial had not ended after 100 s. `gc` without rest and polling took the cores |
| Flocks of 1 MB, a fault as soon as the site was healthy | Not one move finished in eight minutes. Booting seven kernels starved both sites |
| Start from a saved kernel, and a fault after every two actions | Five moves, but only 8 kinds of fault of 12 when the time ran out |
| A fault after every action, and up to 20 minutes for all kinds | In use |

Tying faults to finished work sizes the run to any machine, which a fixed rest cannot. A saved kernel has one
trap: every machine would go on with the same random numbers, and so the same keys. Debian's cloud kernel
has no `vmgenid` driver, so each start reseeds it by `ioctl`.

### Syncs removed

One run each, at seed 1, of a development build.

| Patch | What it breaks | Verdict | After |
|---|---|---|--:|
| sync-journal | A journal node answers a flush without syncing | P1: a block lacked a saved write | 290 s |
| sync-packs | The store confirms chunks without syncing | progress: the site reported lost chunks and never became healthy | 218 s |
| sync-catalog | A voter never syncs | progress: an acknowledged job was gone | 206 s |

The last two fell at the first power cut, and 180 s of their time is the patience running out.

## On separate machines

Only the faults' author knows when a site lost power, and an unflushed write may then be lost. So `--config`
is told the outages, and excuses nothing else. Its first run on rented machines found a wrong answer that no
run on one machine had met: both sites lost power just after `move --detach` had queued its job, the command
said `failed`, and the move went on. The client believed it, and waited for a flock that had left. The command
was fixed.

## Paths that small flocks never take

The checker's disks hold under 10 MB, and its link carries 100 Mbit/s. So no run had filled one of a link node's rooms,
brought a large disk's leaves early, sent a file in a miss's own round trip, or cut the power on an index that saved
checkpoints under load. Larger flocks would have meant fewer faults. `promise-checker-0.5.0/`, for release 0.5.0, lowers the limits instead.

A room of one byte is a lock, so a cycle of waits among rooms would stall a job at once. On processes none did.
On emulated machines, with both patches on e29cf53, seed 42 **failed** the trial of P5 and nothing else: 5.57 MB crossed where
4.35 MB remained and 5.19 MB were allowed. With one piece in flight the rest of the copy took 54 s. The job counted
8.44 MB for its 8.39 MB of data, and no chunk twice. A capped copy on processes showed probes of 5.5 kB/s before TCP's
headers, which the trial also counts on machines, so the excess was most likely probes. The limit stayed, and the
patch for rooms is now used on processes only. With `sizes.patch` alone the same seed passed.

A guest's chunk overtook its piece 8 times in two runs with those patches, and 5,162 times in two with `slow-source.patch`.
Reading that code found what no run had: a refusal by a 0.2.0 source marked the source as down. 883b6a8 fixed it.

## A client that was stuck in the checker

On emulated machines, seed 51 of 883b6a8 **failed** with a client that never finished a move. The job was done, every block
had been read, and the new guest wrote on for ten minutes. All that the client still waited for was the end of an old guest's writer,
which it had cancelled while that writer kept dialling. Python 3.11's `wait_for` drops a cancellation that comes just as its
connection is made: a loop around the checker's `dial` lost 34 of 200, and none of 200 with `asyncio.timeout`. The record does not
show the lost cancellation itself. No rule or limit changed, and the same seed then passed on 4a6d417.

## Two pacers in a mixed site

Release 0.2.0 refuses `link.compare.v1`. A newer link node took that for a failure, passed the pacer over and lent credit to
itself. One copy of 40 MiB in four disks for each mix of the destination's three link nodes, capped at 20 Mbit/s:

| Releases, the pacer first | Without a6aad20 | With it |
|---|--:|--:|
| old, old, old | 19.5 | 19.3 |
| old, old, new | 26.1 | 19.4 |
| old, new, new | 26.4 | 18.4 |
| new, new, new | 19.7 | 18.4 |
| new, old, new | 19.7 | 19.9 |
| new, old, old | 19.6 | 19.3 |

The build without it also had `sizes.patch`. `crates/link/tests/mixed_releases.rs` ran at 1.99 to 2.04 times the cap without the
fix. Its first form stood in for the old node with a handler that panicked, and failed with the fix too: a panic reaches the
caller as a lost connection, not as a refusal.

## The walk of large flocks

Between release 0.3.0 and 5dd1d0e the walk and a guest's miss were largely rewritten. Reading that found one fault: the new call
for a miss had taken `link.fault.v1`, the name of another message in release 0.2.0. It is now `v2`. No run could have shown it,
since the upgrade check begins at the last release.

`walks.patch` makes the checker's flocks take the paths that cut a task short and that trust a branch's seal. A mistake in either
would seal a leaf over a missing chunk. No limit makes its disks into clones of several branches, so those were tried by hand: two
synthetic flocks of three 3 GB disks on one base moved in turn while `gc` ran, with a link node killed or the link cut every few
seconds. Then the source was killed, `gc` ran three times, and `verify` and every byte were checked. Six runs passed, on 0623dd3,
5dd1d0e and 82ea4b3, each with and without the patches. They met 7, 3, 5, 1, 6 and 1 faults.

## Beside other people's data

`--config` had only met empty sites. A dead host keeps a site from being `healthy`, for which the checker waits first. A
missing race could add seven minutes, and an interrupted run left a record that could pass `check`, since it lacked only the last looks.
So a run now takes `--overtime` and `--limit`, and a record that was cut short fails. Old garbage in the first look makes the
rule on freed space too kind, so run `gc` twice beforehand.

Its run on 15 machines, seed 51 of 883b6a8, had passed with 96,629 writes, 56 moves, and three power cuts of whole sites.
On 673 it passed at the first try. The rehearsal, on 82 local nodes a site with `gc` slowed to 20 s, took 253 s against the real 234.

## An emulated card that hung

On emulated machines, seed 73 of 82ea4b3 **failed** with four clients stuck, all waiting for one host. Its process was alive and
retrying, but its kernel logged `virtio_net eth0: NETDEV WATCHDOG: transmit queue 0 timed out` for the last five minutes. The
emulator had stopped taking its packets under a minute after it booted, so the machine was cut off for good, and no fault of the
checker's was there to heal. No other machine logged that. Why QEMU 7.2 did so is not known. A lost notification of the queue is a guess.
No rule was changed and the seed was not run again. The checker should name such a hang as its own fault, and does not yet.

## Misses, spare nodes and a fast link

Release 0.5.0 changed a guest's miss again, and let the nodes kept for guests carry bulk. Reading 744c81b to cb033d8 found no way to break a promise:

- A chunk from a piece behind a miss, or from the source's cache, is checked against its name like any other.
- A spare node that gives a task up drops only what it has not asked for. Pieces in flight are tasks of their own, and land under their claims.
- A branch that `open_branches` reads may not be durable, but only guesses and staging use it. The walk stores each branch before it seals it.

The checker took few of those paths. A link of 10 Gbit/s would not have been enough, since the pacer goes by what it has seen carried, and
the trial of P5 needs a slow link to stop a copy part way. So `--fast-link` widens the link after the trials and adds large copies.
`guests.patch` lowers the other limits, and `trace.patch` shows that the paths are taken. The thinnest is a read from a piece
behind a miss, 57 times in nine runs. The likely reason is that such a piece is stored within milliseconds on one machine.

Seeds 911, 912 and 921 to 923 first **failed** with an `IndexError` in the checker. They had been given as many link nodes as nodes, and it
drains no link node. It now refuses those options. The records broke no rule up to there, and the same seeds passed with two more nodes.

In that first run of seed 923, with `relief.patch`, the trial of P5 came within 70 kB of its limit: 13.48 MB crossed where the job said that 10.19 MB remained.
The other runs carried 13.1 to 14.3 MB too, so the job's figure was low, and probably nothing was sent again. Both nodes that work on a relieved
task count its bytes as progress, which would explain it. That is from reading: the record was not kept.
