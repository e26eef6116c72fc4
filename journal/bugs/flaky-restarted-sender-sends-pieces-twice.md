# A restarted sender's first pieces crossed twice

Found by CI, where `killed_senders_resend_nothing_confirmed` of the link's tests failed once under heavy load.

**How it showed.** With five copies pinned to three cores of a loaded machine, 4 runs of 37 failed. Each had sent 2.2 to 4.4 MB more than was owed, where 2.1 may.

**Cause.** A probe that showed a new clock at the source closed every connection made before that moment, in case the source had lost power.
But the destination dials the new process and asks for pieces without waiting for a probe. So it closed sound connections, and what they carried crossed again.
The later the probe, the more was lost. A last reply of the old process could also turn the clock back, and close them all once more.

**Fix.** Each connection asks for the clock itself, and is closed only when a later request shows another (`remote/life.rs`). All of 76 runs then passed in the same way.

**Test.** `a_sender_that_restarted_while_idle_sends_nothing_twice`.

**Cost.** One probe for each new connection.

`killed_receivers_resend_nothing_confirmed` failed for [another cause](flaky-killed-receiver-loses-what-a-stalled-disk-has-not-stored.md).

<!-- area: moves -->
