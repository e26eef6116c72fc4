# The pacer took a burst after a stall for a faster link

**Found by** CI, where `killed_senders_resend_nothing_confirmed` once sent 1.35 times its minimum. A study by a model could not repeat that, but saw the pacer at 21 MB/s on a link of 3.75.
It also showed that what has passed the gate is lost when its sender dies.

**Cause.** When a destination's node has stood still, its probes' replies come first, and the pieces that were held up a little later, all at once. The rate was judged over the last 50 ms, which held the burst and not the stall.
Besides, a gate that was not steered for a second let everything go, and probes fail just when the link is jammed.

The schedule's simulation now has such stalls, of 0.1 and 0.3 s at eight periods, on a link of 30 Mbit/s. With pieces and probes arriving together it showed nothing: the longest backlog was 0.34 s.

| With pieces after probes | Longest backlog on the link | Fill, over the runs with stalls |
|---|--:|--:|
| Before | 1.82 s | 0.49 to 0.98 |
| The link cannot have carried more than the gate let go a round trip earlier | 1.25 s, and the start was too slow for its test | 0.48 to 0.98 |
| After a stall, a rate above the known peak is judged from the stall's beginning | 0.31 s | 0.48 to 0.98 |
| No stalls, where the start overshoots | 0.27 s | 1.00 |

A count of unacknowledged bytes at the gate was not built. Its bound would have come from the same wrong rate.

**Fix.** The third row. And a gate that nobody steers keeps its last rate, or 32 kB/s if that is more, until nothing waits at it.

**Tests.** `what_comes_at_once_after_a_stall_leads_to_no_long_backlog`, on virtual time. `a_rate_that_nobody_renews_floods_no_link_and_strands_no_piece` replaces the test of the old rule.

**Cost.** With stalls, single runs filled up to 17 points less of the link, since the overshoot had made up for the stalls. Without stalls nothing changes.

<!-- area: moves -->
