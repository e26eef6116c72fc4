# The closing runs of 0.10.0

Two pieces of work each set a last test. One was a whole round of faults among 200 busy flocks, with every byte checked. The other was an hour in which a new tester finds no second writer.
A model that wrote none of the product ran both. **The first held. The second did not:** it found four second writers, and four whole-site commands that were done over a flock which ran nowhere.

All ran on one machine of 32 cores, at loads of up to 510, mostly from other work, with the 200 flocks' data in memory. So the times are upper bounds. The build is the release build of b4e91bae unless a line names another. The 200 flocks [held again on the final code](#on-the-final-code).

## 200 flocks

[`estate.py`](closing-runs/estate.py) makes two sites, 80 ms and 1 Gbit/s apart. Each has five storage nodes in five racks, and six hosts in three of those. It needs root, and 15 minutes at that load.

| Flocks | What they do | What is compared after each step |
|---|---|---|
| 198 of two VMs, under `--disks-only` | A client writes and flushes 4 or 8 KiB about once a second, to the two small disks in turn | Every byte of both. They must be what one number of writes left, with every flushed write unless it was a failover |
| 2 of two emulated Linux guests, on a bridge | A database syncs two records a second to a raw disk. A web guest shows the last to a client on the bridge | Every byte of that raw disk, and each record that the client was shown. The guests check their boot files, and nothing checks the rest of their root disks |

Four projects are protected every 20 s, and `--restart-after` is 10 s. A node that is killed during a step starts again 5 s later. This is [the one whole run](closing-runs/estate.txt), in which no byte was wrong.

| Step | Killed during it | Result |
|---|---|---|
| Protect, by four commands | East's leader | All 200 had fresh copies 17 s after the first command |
| Rehearse | Nothing | 200 passed in 30 s |
| Rehearse | The link node that ran it | 200 passed in 62 s |
| Lose a host | Nothing | 66 VMs wrote again within 19.1 s |
| Lose a host | The leader, as the restart was due | 80 VMs, within 26.8 s |
| Lose a rack: a storage node and two hosts | Nothing | 154 VMs, within 19.2 s |
| Lose a rack | The leader, as the restart was due | 198 VMs, within 16.4 s |
| Fail over | A link node at west | 200 done in 30 s. The most work lost was 19.3 s by the disks, and no flock lost more than its row said |
| Fail back | A link node at west | 200 done in 38 s, with nothing lost |
| Evacuate | The destination's leader | 200 done in 19 s, with nothing lost |
| 200 single moves | The source's leader | All done in 137 s, with nothing lost. Why that is seven times an evacuation was not looked into |

Restarts count from the kill, and include up to 1.5 s of the clients' polling. The target is 15 s after the setting, so 25 s. **One missed it,** and so did the same step in an earlier run, with 27.1 s. That run's other three took 19.2 to 21.3 s.
The real service answered again 18 to 31 s after its host died.

### Copies during a rehearsal

Each copy's age at the standby, read once a second. `status` calls one late at 40 s. The earlier run wrote 4 to 16 KiB about once a second.

| | Median | 99% | Oldest | The earlier run |
|---|--:|--:|--:|---|
| No rehearsal, for 40 s | 12.8 s | 22.5 s | 23.1 s | 12.9, 22.8, 24.9 |
| A rehearsal | 13.3 s | 23.2 s | 24.6 s | 14.8, 26.1, 27.4 |
| A rehearsal, and a link node killed | 16.7 s | 32.3 s | 41.6 s | 15.3, 26.6, 28.2 |

So a rehearsal alone left all fresh. With the kill, under a hundredth of the readings were just late. No control has a kill without a rehearsal, so that cannot be laid to either.

### The two tiers

In both rehearsals the check read 20 different pages from each web guest, with records of a database whose random boot number production had never shown.
West's bridge had no port, and no guest's frame. Of 9,017 frames of guests on east's, none had the check's address, its request or a clone's boot number. The same listener counted 827 frames on west's bridge after the real failover.

### `bench estate`

`bench estate --flocks 200 --vms 2 --writes 400 --link 1gbit --base 2MiB --working-set 1MiB --boot-requests 30 --hosts 4 --minute 20s --kill leader evacuate check failback check protect rehearse host failover return failback check`
passed once too, on a test build of the same code at a load of 10 to 30. It had 490 VMs, and read back 1.4, 1.6 and 2.4 GB. All ran 6.6 s into the evacuation, 9.7 s into the failover, and 6.8 and 10.7 s into the failbacks.
That failover lost 43 s of work on a schedule of 20 s. It came straight after a lost host, and no snapshot is made while one is down.

### Runs that did not count

| Run | What happened |
|---|---|
| Copies every 10 s, and twice the writes | At a load of 350 the cluster got under four cores, and copies stayed 20 to 80 s old. It was stopped |
| The earlier run | Its guest read its boot's number while that file was being rewritten. So production's own pages counted as the rehearsal's, and the last check could not read a page. All its other checks passed. The number is now random |
| 200 flocks on a debug build with the fixes | The script missed a request to compare that came during a flock's first comparison, and called that flock silent. It was writing. The run was too slow to end in time |

With that race mended, the script passed once more with 20 flocks, on a debug build with the fixes below. Its restarts took 12 to 17 s.
Its failover also took 29 s, so that time is mostly the cost of the killed link node, and not of the flocks.

## On the final code

Another tester (a model) ran `estate.py` once more, unchanged, on a developers' build of 96054b35. **No byte was wrong, and every restart met the target.** [The run](closing-runs/estate-final.txt) took 400 s and made 61,759 writes.
It had 20 cores, shared with the small trials below. The load was 6 to 45 up to the failover, and rose to 160 once the promise check had begun on the other 12. So the gains over the first run may all come from the calmer machine.

| Step | With no other kill | With the same kill as above |
|---|---|---|
| Rehearse 200 | 23.5 s | 27.8 s |
| The oldest copy meanwhile, against 23.1 s with no rehearsal | 23.0 s | 25.2 s |
| Lose a host. The target is 25 s | 66 VMs, within 12.5 s | 79 VMs, within 15.6 s |
| Lose a rack. The same target | 155 VMs, within 14.2 s | 200 VMs, within 15.5 s |
| Fail over | | 25.7 s, and at most 18.8 s of work lost by the disks |
| Fail back | | 24.3 s, with nothing lost |
| Evacuate | | 14.2 s, with nothing lost |
| 200 single moves | | 15.9 s, with nothing lost. The first run's 137 s did not recur |

So disks were back 2.5 to 5.6 s after `--restart-after`, where 15 s are allowed. The real service, which must also boot under emulation, answered again after 17.0 to 29.6 s.

### Variations on the last fixes

| Trial | Result |
|---|---|
| [`variations.py`](closing-runs/variations.py): a running node's journal is moved aside, or hard-linked and deleted, and an earlier copy put in its place. Flushes are of 1 or 100 blocks, and all nodes are then killed | No flushed block was lost in the four runs |
| The same with the catalog of one voter of three, moved aside or deleted | Nothing was lost. When it is deleted, the whole node stops, with its other roles |
| The same with the catalog of the only voter | **The fix misses both.** It confirmed three snapshots, and `status` was `ok` for 30 s. Its next start was refused, with the right cause. With the moved folder put back, the last snapshot was whole. The catalog looks only for a file with no name, as the journal's first fix did |
| A host is paused for 3 s, three times | Right bytes. The first read took 3 ms at most, or 10.0 s if two of three storage nodes were paused too, as the limits say |
| [`everyday.py`](closing-runs/everyday.py): eight stories, such as a standby that restarts after its failover, a power cut of three sites after a failback, and an evacuation across a freeze of either end | Each flock ran at one site with its write, and none needed `site resume`. With a third site frozen the failover failed and had to be repeated, as the manual says. The story first left that out |
| 13 imports through links | Those within the folder, and a link to a folder, gave the right bytes. Those out of it, a loop and a dangling one were refused with the cause |
| `returns.py`, on the release build | All eleven passed |
| `operator_at_random.py`, twice for four minutes | Nothing found, in 33 failovers that took 6 flocks |

The fixes for overlays, for old keep rules, for slow waves and for the link's windows got no variation.

## Looking for a second writer

It took about 50 minutes, beside the runs above, and not a whole hour. About 20 of them went to reading and aimed trials, and random runs went on through most. No `--force` was false: a site was failed over, or its flock promoted, only while it was off or frozen.

### What was found

All eight came from reading the exceptions in `homes/comeback.rs` and the skips in `model/failover.rs`, and asking when each one's reason is untrue. Each script has a control that passes.

| | What happens | Outcome |
|---|---|---|
| 1 | East promotes a flock while north is off, and goes down. North promotes it. East returns behind a cut and **runs it too**, since nobody had heard of its promotion | Fixed |
| 2 | A flock's standby changes from north to west, which is cut off. Both failovers are **done**, and each skips it for the other | Fixed |
| 3 | East hands a flock to west, which dies. East's failover is **done**, and skips it for its standby. That one fails it, and points to east | Fixed |
| 4 | East is restored to before a copy that west has deleted, and west's restore brings the copy back. After a failover east returns behind a cut and **runs it too** | Fixed |
| 5 | West is frozen with a hand-over unread, and is failed over. It wakes behind a cut and **runs it too**, in two runs of five | Fixed |
| 6 | A failback is **done** without naming a flock that a restore has left with no home. This was a known lead | Fixed |
| 7 | A standby that is restored while its partner is down says **Ready**, by its backup's list | The dry run fails. The failover is still `done`, with `unlisted` |
| 8 | The fix of 1 still does not ask the former home. That is restored and promotes the flock while the new home is off. The new home returns behind a cut and **runs it too** | [A limit](../docs/limits.md#two-writers). [Script](closing-runs/restored_former_home.py) |

The first seven are now cases, and the tester saw each pass on a build with the fixes. Number 2 ran as the fixer had adapted it, since its set-up needed a dry run that now fails. A failover is also still `done` when it skips a flock for a standby that is silent, and names that standby.

### What found nothing

| Trial | What it covered |
|---|---|
| [`returns.py`](closing-runs/returns.py) | Eleven ways for a flock to live at east with a copy at west, each followed by a failover and a return behind a cut. One was number 4. With the fixes all eleven pass |
| Scripts that were not kept | A deleted flock that a restore or a promotion revives is failed over. A failover after a give-up still names a flock with no copy. `site relaunch` starts a flock whose move is stalled. Eleven commands at a returned site start nothing |
| [`operator_at_random.py`](closing-runs/operator_at_random.py) | 21 runs of two to four real sites, 153 minutes in all, and eight of them on a build with the fixes. They had 220 failovers that took 106 flocks, 64 evacuations, 31 failbacks, 94 moves and 142 restores from old backups. Cuts, returns, lost hosts, clones, rehearsals and unpairings crossed those. Five more runs were stopped early, for memory |

A second writer there is a write that one site confirms between two of another's on one connection. With a false `site resume --force` on each return, one control run of two found one.
No command renames a flock, so a clone and a deletion stood in for that. Each site had one voter, so **returning voters, `site recover` and rebuilt sites were not tried.** Nor were waves, which need over 50 schedules, and so ran only among the 200 flocks.

### Why the simulation missed them

Its 500 seeds of [random disasters](random-disasters.md) pass on the build that had all eight. This is from reading it, and no seed was aimed at them.

| Bugs | Why |
|---|---|
| 2, 3, 6, 7 | It checks for two writers and for lost writes. It never holds a report against where the flocks run, and makes no dry run. A flock that runs nowhere breaks neither rule |
| 5 | Its sites are killed, unplugged or cut off, and never frozen. A crash drops the letter |
| 1, 4, 8 | It has every step, and would not excuse them. But each needs six or more steps on one flock in one order, with a partner away throughout. Its sequels look one step ahead, and seeds have about 150 s |

The random runs here missed all eight too. Reading each exception was quicker: it gave seven in the first 18 minutes.
The simulation would gain most from a freeze, and from a rule that a flock which ran at a lost site runs somewhere once every failover is done.

## The release

`cargo install --locked --git` of 96054b35, outside any checkout, gave a program whose `demo` passed. CI runs the demo from the package too, and the upgrade from 0.9.0 under writes.
