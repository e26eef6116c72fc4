# The web page's faults, W2 to W9

Found by the tester "page", a model, in Chromium. The tests are in `crates/api/web/night.test.mjs`, on a running cluster.

| Id | How it showed | Cause | Fix | Tested |
|---|---|---|---|---|
| W2 | "ok" at both sites over jobs that a cut link had stalled | `status` named a stalled job only if VMs waited for it | Any stalled job makes the site `degraded` | Yes |
| W3 | "ok" and "running" while the link was cut during a shutdown | A job that only waits tries nothing that could fail | `status` asks each site that an open job waits for, and names one that is silent | With a queued job. The job itself [shows it too](wrong-waiting-job-hides-cut-link.md) |
| W4 | Seconds left, with a minute to go | The bytes left fall at once for data that the destination holds, which counted as speed | The pace leaves out the steepest fall | Yes |
| W5 | 90% arrived with 2% across | The bytes left count shared data once, and the total counts it for each disk | The destination's page goes by the disks' maps | Yes. The source's page [asks for the share](wrong-source-page-overstates-what-has-arrived.md) |
| W6 | "0 queued" with the link cut, and an age that kept starting again | A silent site counted as empty. A problem was known by its text, which held the last error | The count is `unknown`, and the error is no part of a problem's identity | The count. A queued move that is cancelled still leaves no row at the destination |
| W7 | "ok" for 30 s with the page's node paused | Only a failed call counted, after its timeout | After 10 s with no answer the state is `unknown`, the nodes are grey, and the time of the last answer is shown | Yes |
| W8 | `certutil` failed in a new home folder | The manual left out the folder, and advised a profile where the store is the account's | Both are corrected | No |
| W9 | "0 B", no match for `east:shop`, ages by the browser's clock, names cut alike | | An unsized job shows its flock's size or `unknown`. The search has both sites' names. Ages go by the `Date` header. Names wrap | The search and the clock |

At first a silent site had a line of its own, which came before the job was marked stalled and did not say that VMs were
waiting. An older test caught that under load, so silence now counts as a stall. The new tests were not run against the old page.

**Cost.** While a job waits for another site, `status` makes one call across the link, and waits up to 2 s for it.

<!-- area: tenants -->
