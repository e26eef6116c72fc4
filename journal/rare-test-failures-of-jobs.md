# Rare test failures

These showed on a machine of 32 cores at loads of 80 to 290.

## Causes that were found

| Test | Seen | Cause | Remedy |
|---|---|---|---|
| `many_readers_get_a_chunk_after_the_first_goes_away` | A read failed in 2 runs of 150 | [A bug](bugs/wrong-crowd-is-told-that-every-fetch-failed.md) | With its fix, 600 runs passed |
| `scattered_writes_replace_no_leaf_until_it_has_many` | Too few leaves were replaced in 1 run of 40 | Which patches are ripe depends on where in a round a background fold falls | Folds now fall between rounds. All of 150 runs replaced 298 leaves, where over 250 must be |
| The case `wrong-stalled-leader-makes-healthy-nodes-down` | Its set-up failed 5 runs of 5 at a load of about 250 | It needs 4,096 catalog writes, and allowed 70 s for them | It counts commands, and gives up after 70 s without a snapshot |
| The case `hang-import-with-one-full-and-one-dead-node` | Its set-up failed 2 runs of 60 | It fills a node by a random number of steps, each of about 2 s, and allowed 40 s | It counts steps |
| The case `wrong-drain-succeeds-with-guest-lost` | Its set-up failed 22 runs of 27 at loads of up to 290 | It delayed each of the catalog's syncs by 0.4 s. A round of memory folds the disks with two, which left about 30 ms of the second that a drain plans for | That was [a bug](bugs/promise-drain-blames-guest-for-slow-catalog.md). Eight runs at once on two cores all failed before its fix, and all passed after. A delay that began once the memory had crossed passed 9 of 9 and still showed the bug in 0.6.0, but a reviewer, a model, refused it as a change of timing |
| The case `loss-uefi-variables-when-drain-meets-live-move` | Its set-up failed 1 run of 4 at a load of about 300, and 4 of 4 on two cores | The move ended when the slow guest had set about 20 variables, and the case waited for the fortieth at the source | The link's cap holds the move back until the drain has been tried. 5 runs of 5 passed, two of them on two cores, and 0.6.0 still fails it |
| `a_move_with_time_to_spare_lands_complete_and_does_not_wait_it_out` | 2 runs of 26, both with three tests pinned to two cores of the loaded machine | The rounds went on for about 20 s, and the guests were then stopped for under 3 s. So the rounds had not caught up, and the move handed over as the manual says | None. It needs a machine that does a round in 4 s |
| `a_domain_whose_move_fails_runs_on_at_the_source_and_nowhere_else` | It passed in 204, 219 and 285 s | In the slowest, a move failed only 117 s after its destination's agent had restarted. By the code, all of the memory is on the 4 Mbit/s link at once, and a host answers only whole batches | None |
| `domains_go_there_and_back_and_leave_a_draining_host` | Both guests on one host | Placement weighs the hosts' speeds | The hosts count as having room for one guest each, so the test demands one on each again |
| `a_site_that_is_no_longer_trusted_loses_its_open_connections`, `a_cut_is_silent_and_loses_nothing` | "Address already in use" once in about 50 runs of each | [A bug](bugs/flaky-port-is-free-for-tcp-alone.md) | With its fix, 100 runs of each passed |
| The cases `promise-max-pause-ignored-with-host-down`, `promise-forced-bounded-move-needs-dead-host` and `wrong-drain-boots-other-vm-and-reports-it-lost` | Found by reading. With one host starved for 6 s before the launch, their set-up failed 8 runs of 9 | They need two VMs on two hosts, and placement weighs the hosts' speeds | When the VMs are placed, no host has the memory for both. With the same starving, 9 of 9 passed |
| `new_vms_avoid_loaded_hosts` | A loaded host was chosen in 1 run of 53, and in 124 of 450 with 12 at a time on one core | An empty host that measures under half of a loaded one's speed is rightly passed over | Its hosts do not measure their speeds. All of 450 runs passed on one core |
| `an_owner_that_is_rolled_back_cannot_make_a_chunk_absent_while_another_is_down` and its sibling | In CI, and then in 12 runs of 160 | [A bug](bugs/flaky-read-drops-the-copy-that-its-second-look-found.md) | With its fix, 600 runs passed |
| The case `wrong-job-blames-the-link-for-a-release-that-refuses` | Once | [A bug](bugs/wrong-job-blames-the-link-for-a-release-that-refuses.md), by the code | Its fix |
| The case `promise-reboot-ignores-after-once-disk-was-added` | Its set-up failed 12 runs of 60 | Its power cut restarted the agent while killed QEMUs still had their sockets | It waits for their ends. All of 80 runs passed |
| `a_drain_moves_one_hosts_guests_and_leaves_the_others_running` | Once, both guests were on one host | Placement weighs the hosts' speeds | Each host has room for one guest at the launch |
| `a_deaf_guest_fails_a_shut_down_and_the_others_run_again` | Once, it counted three guests for two | By the code, another process had the number of one that had ended | It checks each command line |
| The three cases with a thin pool | Once, the pool could not be shrunk | Probably a write between measuring and shrinking it | They measure again |
| `virsh_cannot_resume_a_domain_that_another_host_may_run` | Once, at a load of 360, the guest ran at its destination alone | Probably the cut came after the hand-over had crossed | None. It needs a machine that cuts within 0.75 s |
| The case `promise-idle-guest-of-a-few-gib-pauses-and-cannot-be-drained` | 2 runs of 19, at a load over 200 | No round of its eight guests fitted in 1 s | None |

The first guess for the second was that cuts kept background folds from finishing. Only waiting for those still failed 3 runs of 150, with 230 or 231 leaves.

Where folds may fall anywhere, the test now applies both of its limits after one more fold of full size. Before that fold neither holds:
of 105 runs, two had replaced 231 leaves, and one had replaced 48 and left 26 patches, where under 24 must be. After it, all had replaced 296 or more and left at most 6.
The limit of 24 before that fold is kept in two tests whose folds fall at fixed writes, and all four demand at most 12 runs of patches after each cut.
Three of six mutations fail them. The other three leave 7 patches, so the old assertion missed those too.

The product has two reasons for those figures, and neither affects what a disk reads. A background fold merges only what its own writes pay for, so one that falls
early in a round leaves the merges that cuts put off. It also gives way to every cut, and counts as done if it then finds no writes left.
A fix credited it with the writes that cuts had folded, and kept it due until it had folded something. With one write in each background fold, that replaced 508 leaves
of 512 or more in six runs, against none in three before. But `scattered_writes_read_back_wherever_folds_fall` then failed 12 runs of 120, against none of 90 without it at similar loads.
Each failure had 48 leaves and 26 patches, probably because the longer fold never ended between two cuts. **The fix was dropped.** To be sure of ending, the fold would have to make a cut
wait, which lengthens a move's pause.

Replacing strace in the drain's case was not enough by itself: it still failed 1 run of 3. Unchanged, it passed 6 of 6 at a load of about 100.
The move with time to spare passed 36 more runs at about that load or less, with three tests pinned to two cores.

The third had a worse fault, which was never seen to strike. Its first voter has no disk of its own, so if that had led again the case would have frozen the machine's file system.

## Causes that were not

| Test | Seen | Tried |
|---|---|---|
| `a_cancelled_job_leaves_the_flock_running_and_nothing_half_made` | Once in 35 runs, 117 kB outlived three cycles | 300 runs, 120 of them pinned four at a time to two cores, and 123 scripted cancels followed by a cut link. None failed, and in 48 that were watched nothing was stored after healing |
| `a_cut_half_way_stalls_reads_and_resends_nothing_confirmed` | Now and then | 150 runs, 40 of them pinned two at a time to two cores. None failed |
| `many_readers_get_a_chunk_after_the_first_goes_away` | Once, 31 chunks crossed for 29 | It did not recur in 790 runs |
| The case `wrong-refused-move-shows-as-running-after-restore` | Its set-up failed once, at a load over 200 | 40 more runs passed |

In the scripted runs a cancelled job left 93 to 240 kB, and one cycle freed it. So 117 kB may be all of it, with no cycle sweeping, and not a late piece. The
test prints the site's status and a further cycle when it fails. One late path is still unchecked: a miss that outlives its caller is stored with no look at the job's hold.

The second test has a guest read a whole arriving disk, so [the wait for slow pieces](bugs/promise-guest-reads-cross-twice.md) may bear on it.

The first two also passed 32 and 27 more runs, at loads of up to 290.

With three tests pinned to two cores, the first passed 30 more, and the second failed 1 of 15: 44.9 MB crossed for 37.9, where 44.6 may.
A script then cut a copy of 36 MiB half way:

| Reads of 1 MiB that wait out the cut | Runs | `chunks_sent_again` | Extra MB on the link |
|--:|--:|--:|--:|
| 0 | 3 | 8 to 14 | 0.7 |
| 8 | 8 | 145 to 284 | 1.2 to 1.4 |
| 8 | 1 | 278 | 4.6 |

So most of what guests wait for is asked for twice, and as a rule crosses once. That suggests that requests from before the link healed are now and then answered too.
[The nodes' counters showed that](bugs/flaky-reads-flood-a-link-that-heals.md). The test subtracted such dropped replies, up to a quarter of the data, until the flood was fixed.

The third fits a guest's fetch going round a node that is silent for 0.3 s, which P6 allows. None of these was shown.

A claim that goes unanswered cannot be what fails the case `promise-guest-reads-cross-twice` on `chunks_sent_again`, since such a fetch is not counted there.

Without its extra fold, `scattered_writes_read_back_wherever_folds_fall` failed 2 runs of 40 at a load of about 100, so the fold stays. By the code, two things would have to change:
a background fold must count the writes of the cuts before it when it chooses what to merge, and must keep its work when it gives way to a cut.
