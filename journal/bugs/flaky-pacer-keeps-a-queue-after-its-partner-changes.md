# The pacer kept a long queue after its partner changed

Found by CI, where `link_bytes::killed_senders_resend_nothing_confirmed` once sent 1.35 times its minimum. It usually sends 1.09, and may send 1.18.

**How it was found.** 90 runs, on calm and on starved cores and with random pauses of up to 0.25 s, did not repeat the figure. The worst was 1.16. But their logs of the pacer showed two faults.
Each lets the window grow from 0.7 MB to several, and a kill loses the window. That they also caused CI's run is reasoned.

| Fault | Seen | Fix |
|---|---|---|
| A new partner has a new clock, so the least one-way delay is learnt again. A queue that stood at that moment became part of the way, and the node then kept it standing | A node saw 11 ms where the link had 80, and held twice the link's rate with a window of 4.3 MB | For up to 4 s, until a probe meets an empty link, the round trip over the site's least counts as a queue too |
| Pieces that came while probes did not were counted for one step of at most 0.1 s. The peak leapt, and an eighth of the peak is sent whatever the queue | 14 to 45 MB/s on a link of 3.75, in 42 of 219 nodes' logs | They are counted for the time that they took |

**Tests.** `a_queue_that_a_new_partner_meets_is_not_taken_for_part_of_the_way`: the median queue falls from 38 ms to 5. `what_comes_while_probes_fail_does_not_pass_for_a_faster_link`: the peak was 35 MB/s for 3.

**Wrong guesses.** Blocks that could no longer be borrowed are too few. Staggering the restarts changed nothing.

A job's `link_bytes` also left out the chunks that overtook their piece. They are counted now.

<!-- area: moves -->
