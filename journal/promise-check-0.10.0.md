# Checking release 0.10.0

A tester (a model) that wrote none of the product listed [its promises](promise-check-0.10.0/promises.md), recorded clients under faults, and gave [each a verdict](promise-check-0.10.0/verdicts.md).
A second tester repeated it [on the final code](#the-run-on-the-final-code), and the verdicts are that run's. **No record showed a loss or a wrong byte, but three of its 53 parts failed.**
All of it ran as processes on one shared machine, at loads of up to 500 on 32 cores. So no time here is a measurement.

    journal/promise-check-0.10.0/verdicts.py target/release/flockshift    # as root

That keeps to 12 cores, ends within 10 minutes, and prints the verdicts. It needs what [the older loads](promise-record/README.md) do, and about 15 GB in `/dev/shm` or in `--dir`.
It exits with 1 if a record shows a breach, and with 2 if a part failed or ran out of time. Each part's output is in `DIR/PART/said`. `--seed` gives other choices, and `--only` some of the parts.

| Verdict | Meaning |
|---|---|
| Held in the record | Rules that cover all of the promise found no breach under random faults |
| Held in part | A rule or a scripted trial checked some of it, and found no breach. For older promises, that is often one trial of one clause |
| Shown only by CI | The named cases or tests aim at it. This check does not run them, and chose most by their names |
| Broken | By this record, or by a known issue that is still open |
| Not reached | No rule met it in this run. That varies with the seed |

## Why a new checker

The main checker has a handful of flocks, and waves run only above 50 schedules. It also takes a host's loss as a reason to launch by hand, and makes no rehearsal.

| Option | Result |
|---|---|
| Give the main checker 60 more flocks | Not built. It would change what its seeds do |
| Judge each block by itself, and search for an instant, as it does | Not needed, given the next row |
| **One write in flight for each flock, over all its disks** | [Built](../docs/promises.md#among-many-flocks). The newest block of any reading names the only state that it may be, so one comparison checks the instant, the bytes and the age |

The price is that no two requests of a flock overlap. The older loads have those.
A snapshot counts as a wave's if it is a schedule's, was at a standby, and no job at either site has copied it.

## What it found

No record showed wrong bytes, a lost write, a mixed instant, a second writer or a needless restart.

| Finding | Found by |
|---|---|
| An arriving flock is stopped with the link cut, so a job finishes the stop. An `export` just after the link heals can fail with "changed meanwhile" or "still arriving", where it should wait. Nothing is lost. It is not mended | The trial `moves`, in two runs of three. It counts it against D16, though it breaks M12. [A script](promise-check-0.10.0/export-beside-stop.py) then failed 2 of 24 exports |
| security.md said that IP addresses are not filtered, and P7 named three of the ways to make two writers | Reading. Both are mended |

Other testers found bugs in the same code by reading and by aimed cases, which these loads did not meet. They have two sites, no hooks and no restored catalog beside waves.

## The run on the final code

The command ran once, with its default seed, on the release build of 96054b35. Every part ended, in 6 min 54 s in all. 50 of 53 passed, so **it exited with 1, and has still never passed as a whole.**
Its parts crowd their own 12 cores: the load reached 180 with half of the machine idle. No failed part was run again, and no rule was loosened.

| Part that failed | What its record shows | Why |
|---|---|---|
| `moves`, against D16 | An `export` was refused with "still arriving" | The product: the finding above. Its script then failed 8, 10 and 9 of 12 exports. b4e91bae and 0.9.0 each failed 5 and 5, so the race is old, and may now be easier to meet. In those last six runs every later export had the right bytes |
| `sockets`, against H10 | Two hosts got one VM and three, where it demands two each | Most likely the trial. [A slow host gets fewer](../docs/internals/hosts.md#placement), though no log gave their speeds. The same launch was even 12 times of 12 on free cores, and 15 of 16 on two crowded ones. b4e91bae gave the same counts |
| The `salvage` load, against S22 | `launch` was refused until the load gave up | The load. All of east's nodes were killed while it kept the link cut, so east [waited for its partner](../docs/homes.md), as N2 promises. The load is older than `site resume`. [A script](promise-check-0.10.0/salvaged-then-outage.py) shows the same wait on b4e91bae, and that this command ends it with the flock's write kept |

The verdicts still call those three broken, as the rules do. The `salvage` load stopped before its holes could fill, so it did not check that. It and `sockets` still need replacing with trials as strict that know these two rules.
Every promise that the earlier runs had reached was reached again, and E4 and Q22 for the first time. N2 is now broken by a known issue. The table was printed again from the same records, once `evidence.txt` had these notes.

| In the new checker's three records, where none of 10,873 checks failed | Count |
|---|--:|
| Acknowledged writes, and the MiB of streams among them | 104,479; 5,782 |
| Faults. Of those, whole sites killed, power cuts, lost hosts, and cuts of the link | 75. 6, 4, 5, 16 |
| Faults that met unsynced parts; writes that waited for a fold | 10; 191 |
| Snapshots read whole, and those of them that waves brought | 1,023; 467 |
| Failovers of a flock, and those to a wave's copy | 56; 34 |
| Restores, and those to a wave's copy | 34; 4 |
| Flocks that a site restarted | 135 |
| Writes tried on a disk that was over. None was acknowledged | 2,252 |
| Forgeries of its record that were caught | 16 of 16 |

## The earlier runs

These were on release builds from before the last fixes. Their seeds were not repeated on the final code.

| Build | Parts |
|---|---|
| b4e91bae | The new checker six times, with seeds 5 to 10. 42 trials, three `cross` loads, `three-sites`, and the `plans` and `catalog` loads |
| c47f5efd | The new checker's three loads, and the load with a real guest |

| In the new checker's nine records | Count |
|---|--:|
| Acknowledged writes, and the MiB of streams among them | 265,392; 13,368 |
| Faults. Of those, whole sites killed, power cuts, lost hosts, and cuts of the link | 158. 12, 9, 13, 42 |
| Faults that met unsynced parts; writes that waited for a fold | 15; 336 |
| Snapshots read whole, and those of them that waves brought | 2,525; 1,330 |
| Failovers of a flock, and those to a wave's copy | 128; 92 |
| Restores, and those to a wave's copy | 80; 20 |
| Flocks that a site restarted | 346 |
| Writes tried on a disk that had been relaunched or moved, or on an old clone. None was acknowledged | 5,106 |

Four earlier runs, made while the checker was written, showed only the false alarm below. The older `salvage` load and one with power cuts passed too, but their records were not kept.

The whole command did not end in time on those builds. It was run twice, cut to 7 minutes, at a load of 300 to 500. The first time two parts ran out of time. The second time 28 of 54 did, with `show` taking over 5 s, in place of 0.2 s.
Each part has passed in some run, and one heavy part has since been taken out. Give it 12 cores that nothing else uses.

## That it can fail

`doctor` forges a real record in 16 ways, such as one disk of a wave's copy a write behind, a stream's last write missing, a late answer from an old host, and a restart after 3 s. The rules caught all 16, each under the right promise.
The command repeats that on each run's own record. No build with a guard removed was tried.

## What went wrong

| First try | What showed it | Now |
|---|---|---|
| A standby's newest snapshot had to be locked | Two runs flagged one. Each was over 60 s old, after faults, and its lock of 40 s had ended | Only one that is younger than the lock. This was the rule's mistake |
| Streams ran beside the 70 flocks | They got under 10 MiB/s, which hardly leaves 8 MiB unsynced | A load of their own, whose faults wait until a node has unsynced parts and has dropped some |
| Pausing three voters was to make folds late | No write waited for a fold, since those nodes hold the journals too | The catalog has its own file system, which is frozen |
| The main checker was a part of the command | Its trials alone took the time that there was | It is left to CI. A load with a real guest checks P5, P6 and P8 |

## Changed trials

Four of the older trials expected what 0.10.0 has changed on purpose. A reviewer (a model) found `interface` weaker, since it did not look at what the page shows. It now does, and passed on the final code.

| Trial | Now |
|---|---|
| `one_job` | `NO_HOLE` must succeed and leave zeros, where it had to be refused |
| `interface` | A project's token opens the page. Its routes must then give that project's one flock, and nothing of the other's flocks and jobs, which the site's token must see. The nodes and `?project=default` must be refused. The trial has no plan to hide |
| `late_node` | Its blind restore gives `--complete` |
| `restores` | The new machine must first be refused, and is then admitted |

## Not checked

Waves, restarts and rehearsals ran with `--disks-only`, so with no real guest, hook or network. Pacing was checked only for right answers and its bound of 64 MiB, and not at a site that is short of room.
A power cut drops the unsynced writes of ext4 on the storage nodes, and tears no sector. Nothing ran on separate machines or under KVM.
