# Review of the changed tests

A model that wrote none of them read every test that the first fixes of 0.11.0 changed. It ran nothing, so each verdict is from reading.
Two replacements were weaker at first, and their author mended both. None is weaker now, and no test was removed without a replacement.

| Test | What changed | Verdict | Reason |
|---|---|---|---|
| The model of silence | Restarts are searched beside pauses | Weaker at first, now stricter | The first version made every outage a restart, so it would have passed with a failover that waits less than the gap that a paused site notices. The old search is back for pauses, and restarts have no excuse |
| `promise-site-rebuilt-from-old-backup-gives-two-writers` | It requires a refusal, then pairs the sites before it promotes | Weaker at first, now as strict | The old case demanded a promotion that can leave two writers. The first version ignored the promotion's result and gave the launch 60 s. Both must work at once again, except in the control. The check for the first bug is untouched |
| `promise-salvaged-flock-works`, the two `loss-gc-frees-…-older-holes` cases, `promise-upgraded-site-refuses-moves-along-old-pairing` | They run `site resume --force` after a restart | As strict | They relied on a site's running a flock without asking a silent partner, which is the bug. The command only ends that wait, and masks none of their bugs |
| `a_destination_that_restarts_with_the_link_cut_serves_what_has_arrived` | The same command | As strict on the bytes | Its limits and checks stay. The destination no longer serves unaided, since the source could have failed it over. That is a real cost, and the journal has it |
| The pulse's unit test | Rows with dates went | As strict | The pulse has no date now. The bound is still pinned between 6 and 7 s, and a node that cannot vouch always counts an outage |
| The probe's unit test | Two rows now say that the site works | As strict | They let a failover overrule a site that still takes writes. Every old row is kept |
| The simulation's `disasters` | Two excuses went or were narrowed | Stricter | Its seeds, weights and order of draws are the same |
| The link's two tests beside stuck bulk | The set-up also waits for the dam, and for coded pieces to be stored | As strict | A starved link passed for stuck bulk. Data, assertions and each wait's limit are the same |
| `a_rate_that_nobody_renews_…` | Larger pieces, which leave at 32 kB/s instead of all at once | As strict | The old rule was a cause of the flood. Exact times are asserted, so a stranded piece still fails it. It does not cover a last rate above 32 kB/s |
| The link schedule's simulation | It can stall nodes and stores | As strict | Both are off in the old tests, whose limits and seeds stay |
| `deleted_packs_are_put_back_…` | The test makes the folder again itself | Stricter | The store's making it was the bug. All old assertions stay, and one is new |
| `the_changed_pages_and_the_earlier_map_…` | Without the earlier map, the pages must be called incomplete | As strict | It demanded the wrong answer there. The answer is asserted exactly, both ways |
| `changes_cross_whole_and_alone_…` | It asserts that all changes came | Stricter | Nothing else changed |
| A job's bytes before and after pruning | It stores an earlier release's record | As strict | Only such records count that way now. The assertions stay, with one more. New jobs' bytes have their own test and cases |
| The console reader's unit test | The log is shortened by a hole, and gaps must be announced | Stricter | Copying and emptying it was the bug. The reader is now as far behind as is allowed |
| `wrong-console-skips-bytes-when-its-log-is-shortened` | A hole also ends the wait | As strict | It still reads across a shortening, and notices the old kind. It sees less output than the 64 MiB that it would otherwise wait for. The comparison is the same |
| `loss-cutover-drops-writes-to-disk-that-two-vms-share` | The control's disks are not shareable | As strict | The trigger is unchanged. Any shareable disk is refused now, which is recorded as a cost |
| The test of reading an image twice | Its fake disk says that it hides writes | As strict | Only such disks were ever read twice |
| Tests of retention, skipped turns, addresses, seeds and stored records | New types and fields, and some more rows | As strict | The expected values are the same |
| Cases with guests' modules, iSCSI tools or granted chunks | Downloads and helpers moved | As strict | No check changed |
| The queue's tests of pools | New counts, and 16 cores for 12 in one | As strict | They follow the new bookings, and still tell a busy pool from a calm one |

One change is to no test, but eases the conditions of many: CI books more cores for each job, and runs the link's tests among the calm jobs.
No limit or seed moved, but a pass there says less about a starved machine. It is no fix for the tests that still fail in crowded runs.
