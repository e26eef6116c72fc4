# Checking release 0.8.0

A model that wrote none of the product listed its promises, recorded clients under faults, and aimed at the code behind the newer ones.
All of it ran as processes on one shared machine, so no time here is a measurement.

## The promises, and what covers each

A record is every request and answer of a [checker's run](../docs/promises.md). An aimed trial is a script on a running cluster that judges one outcome.

| Source | Promise | Covered by |
|---|---|---|
| Brief | A saved snapshot reads back whole with a node down in each site. So does a flushed write | Records |
| Brief | One cut for all VMs. Exact bytes for an early launch. Nothing in use is collected | Records |
| Brief | A move resumes without resending. A chunk crosses once, and not at all if it is held | Records, on a quiet cluster. Two [known issues](../README.md#known-issues) break it for some blocks |
| Manual | One writer, and one guest in a live move | Records |
| Manual | Wiped, rolled-back and damaged nodes catch up. Work goes on with two down, or one cut off | Records |
| Manual | Damage shows and is mended, space comes back, jobs end with one outcome, a request id acts once | Records |
| Manual | A schedule's copy is no older than it says. A restored catalog passes off nothing damaged | Records |
| Manual | A plan's report is true, it keeps flocks as they were, and a failover's old home keeps its later writes | Records, with the new `--plans` |
| Manual | A failover needs only the surviving site, refuses one that can evacuate, and skips what was deleted or has moved on | Aimed trials only |
| Manual | An evacuated site can be switched off. Deadlines, dry runs, readiness, schedules with no standby, and `restore --before` | Aimed trials only |
| Manual | Large writes' holds, flushes across a power cut, moved blocks, idle schedules, parked jobs | Aimed trials only. The checker's writes are at most 192 KiB |
| Manual | Locks, credentials, quotas, the audit log, sealed backups, guests' identities, salvage, `site recover`, racks, hooks, libvirt, networks, image formats, upgrades, priorities on the link, what the new `--keep` rules prune | Not in this check, but for one cycle of plans under a lock and quotas in plans. They have tests and cases |
| Brief | 3 TB in two minutes, 200 flocks a night, 300 nodes, a storm of 1,000 boots | Not in this check, which judges no speed |

## What it found

All 14 were fixed before the last check.

| Bug | Found by | Case |
|---|---|---|
| One paused link node let a failover overrule a healthy site | Reading | `loss-failover-overrules-site-with-one-paused-link-node` |
| A failover fenced a flock that had moved to a third site | Reading | `loss-failover-takes-flock-that-moved-to-third-site` |
| A failover started a removed VM | Reading | `wrong-failover-starts-removed-vm` |
| A restored standby started stopped and deleted flocks | Reading | `wrong-restored-standby-fails-over-by-old-news` |
| Unpairing forgot that a flock was deleted | Crossing commands | `wrong-failover-after-unpair-revives-deleted-flock` |
| An evacuation's own moves filled the destination's quota on jobs | Reading | `promise-evacuation-fails-on-destinations-job-quota` |
| A dry run was ready though the flocks fitted only one at a time | Reading | `wrong-evacuation-dry-run-counts-each-flock-alone` |
| A flock of low priority took the last of a quota | Comparing a dry run with the real one | `wrong-failover-gives-scarce-quota-to-low-priority` |
| A failback was done, and had left a flock behind | A record, seed 8203 | `wrong-failback-leaves-flock-that-once-failed-over-twice` |
| `--keep-hourly` and `--keep-monthly` counted for nothing, so either alone was refused | Reading | `wrong-hourly-and-monthly-rules-count-for-nothing` |
| An old home called a schedule with no standby late | Crossing commands | `wrong-old-home-calls-schedule-with-no-standby-late` |
| `restore --before 2h` could not be repeated under its request id | Crossing commands | `promise-restore-before-cannot-be-repeated` |
| A flock that folded while it was surveyed passed for whole | One hung read, then reading | `wrong-survey-misses-loss-under-disk-that-folds` |
| A command died of SIGSEGV as it exited | A record, seed 8201 | None. 11,509 quick commands did not repeat it |

The kernel's log put that crash in the C library, at code that looks like `pthread_detach`, which the runtime's shutdown called on threads as they ended. So its cause is inferred, and its fix untested.

The survey's bug hid well. A read hung once after a restore that `status` called healthy, and nearly 90 more such clusters did not repeat it.
Reading showed a window of milliseconds, which busy guests alone missed in 8 runs of 8. A storage node that stutters delays the survey but no fold, and then 4 of 4 failed.

## What held

| Aim | Trials |
|---|---|
| The flush log: three nodes lose power under flushing guests. One returns wiped, rolled back, or with an old log or none; or disks are full; or power fails again in the replay | 48 rounds, 125,846 flushes |
| Large writes: a backup, folds and `gc`, then a new segment, a renewed hold, a paused host, a stray copy or a wiped node, with and without a restore | 21 rounds |
| Moved blocks: the basis is deleted and collected during the copy, and a link node killed or wiped | 8 copies |
| 54 idle schedules, with a write, `restore`, an update, `rm` at the standby, and either catalog restored | 2 runs |
| 60 failed-over flocks' parked jobs, with either catalog restored | 3 runs |

My first trials of large writes deleted the snapshot that kept the backup's root. The damage that followed is a documented limit, so those trials are not counted.

## Changed tests

`they_fold_to_the_chunks_of_an_import_and_leave_no_hold` required the hold to end at the fold, which was the bug. It now requires the hold to outlast the fold and end at the detachment.
A new test requires it to end under a guest that writes on. Together they are as strict.

No test that changed between e85b0e4e and 97d84730 asserts less. Two changed in substance:

- Sealed backups made all three cases that rebuild a site keep its configuration, so none covered a rebuild without it. One now does again, from a plain backup.
- The test of a plan's order now requires each priority to wait for the one before, which is stricter.

## The last check

This was of a release build of 791b0ff7, the last change to the product, on seeds that CI does not use. All eight runs passed.

| `checker/run.sh` | Seeds |
|---|---|
| Plain; with `FLOCKSHIFT_TIGHT` | 8301; 8302 |
| `--halfway` | 8305 |
| `--restores 2` | 8304, 8308 |
| `--plans --seconds 120`, which CI does not run | 8303, 8306, 8307 |

| In their records | Count |
|---|--:|
| Acknowledged writes, without the runs of restores | 114,188 |
| Writes sent after a fence, none of them acknowledged | 41,341 |
| Cuts among writes; reads of a disk still arriving | 459; 1,056 |
| Single moves, and the live ones among them | 115, 49 |
| Flocks moved by a list, an evacuation, a failover, a failback | 41, 62, 87, 11 |
| Restored catalogs | 4 |
| During a transfer: faults of nodes; cuts of the link | 143; 43 |
| Of all faults: pauses, wipes, rollbacks, cuts within a site | 14, 6, 6, 7 |

The 13 cases above passed. So did 23 more rounds on the flush log with 98,514 flushes, five on large writes, eight copies of moved blocks, and a run each of idle
schedules and parked jobs. A flock of 140 VMs was verified 459 times beside folds and `gc`, and left no byte once it was deleted.

Of 63 aimed trials of plans and standbys, 60 passed. The other three required an evacuation's dry run to name the very flocks that then fail for lack of quota or room.
It rightly said that it was not ready. But flocks of one priority race for a quota, so others than those named may fail, and for room it names none.
Those trials' scripts were not kept, apart from the cases.

Nothing here ran on separate machines or under KVM. Only the trials of the flush log cut a file system's power.
