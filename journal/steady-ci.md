# Making CI steady

## The problem

Three of four submissions had been refused for a test that failed now and then. A study by a model crowded the tests onto six cores, and found eight that did.
The table of costs had only its header, so every booking was a guess, and the cases with guests started together.

## The unsteady tests

"Crowded" is `scripts/test.sh --crowd 50`: eighteen at a time on six cores. No test's limits, timing, workload or seed changed.

| Test | Failed before | Cause | Crowded, after |
|---|--:|---|--:|
| `boots_are_recorded_merged_and_given_to_cuts` | 30 of 237 | [A race with the profile's read](bugs/flaky-boot-outruns-the-reading-of-its-profile.md) | 0 of 50 |
| `a_clone_is_coded_against_its_base_without_being_told` | 9 of 60 | [A time-out became "no basis"](bugs/flaky-slow-basis-is-done-without.md) | 0 of 50 |
| `a_dead_node_is_replaced_and_let_back_in` | 1 of 5 | [A slow node was overruled](bugs/flaky-confirmed-chunk-is-denied-beside-a-dead-node.md) | 0 of 50 |
| `scattered_writes_read_back_wherever_folds_fall` | 2 of 29 | [Upkeep that was never made up for](bugs/flaky-fold-does-not-make-up-for-those-that-gave-way.md) | 0 of 50 |
| `wrong_bytes_ahead_of_a_piece…` | 5 of 21 | The test took a quiet link for stuck bulk. It now also waits for the dam, and for each coded piece | 0 of 50 |
| `killed_receivers…` of the cluster | 2 of 22 | [Bytes that were not yet stored](bugs/flaky-killed-receiver-loses-what-a-stalled-disk-has-not-stored.md) | 0 of 3, and later 0 of 20 |
| `killed_senders…` of the cluster | Once in CI | [The pacer's leap after a stall](bugs/flaky-pacer-takes-a-burst-after-a-stall-for-a-faster-link.md), by simulation | 0 of 4, and later 0 of 20 |
| Two of `live_move::paused_guests_go_on…` | 3 of 5 were too slow | The set-up steps the link, and the pacer takes the steps for a queue. **Not fixed** | None of 10 had ended when I stopped them, 7 after 7 minutes |
| `promise-move-ignores-other-firmware` | Never | An emulated UEFI boot has 60 s. **Not fixed** | 1 of 2 |

The last four rows ran twelve at a time on a machine at a load of 300, and were cut short to free it. In a whole run the two live moves took 50 and 78 s of their 960, and the firmware case 20 s.
The later runs of the killed nodes were twenty at a time on ten cores.
A copy with killed senders took 108 to 211 s at the load of 300, and 20 s in the whole run. I did not run it so crowded before the two changes to the pacer, so they may have a part in that.

**One fix made another test unsteady.** The bound on unstored bytes first broke the test of a link node's memory, which a crowded run of the link's tests showed at once.
That test then still failed 1 of 10 at ten on four cores, in another assertion, which wants a full room at one instant. Its cause is not known.

## The queue

The table is from a whole run on 28 cores, beside builds and testers, at a load of about 100. So its seconds are too long, and its cores too few. That run took 38 minutes, nine of them for builds.
Five of its 2,716 jobs failed, each every time and for a change of this release.

| Jobs | Count | Seconds | Processor seconds |
|---|--:|--:|--:|
| Cases that mostly wait | 1,052 | 21,900 | 4,500 |
| Cases with guests | 249 | 7,300 | 4,100 |
| Cases that read a clock | 98 | 3,700 | 2,300 |
| Rust tests of whole sites and hosts | 271 | 2,800 | 4,400 |
| Other Rust tests | 1,016 | 3,900 | 2,500 |
| The checker and the checks | 58 | 1,800 | 5,600 |

With the old slack and these costs, about twice as many calm jobs would have run at once as the guesses had let. So they now book twice what they use, and at least 0.8 cores, and the link's tests are among them.
The study's one job with guests for every three cores was not built: by the table, those alone would take 12 minutes in a lane of their own, and sorting by measured time already spreads them.

With this table a whole run passed its 2,775 jobs in 26 minutes on 32 idle cores, with the builds done beforehand. They take about nine more.
After it, the 182 new and changed cases of under 130 s passed three times each, 56 at a time. Nothing failed in 1,902 crowded runs of the crates' own tests either, or in 50 of `wrong-failover-back-is-done-over-flock-that-runs-nowhere`, which had failed once in CI.

The loaded run named 48 close calls. Most wait for a timer of the product, such as 600 s of 720 for a node to be given up, and do not grow on a slower machine. I have not gone through them.
