# A small copy waited a minute behind what a faster link had asked for

Found by CI. In `promise-small-scheduled-copy-waits-in-the-queue`, 4 KiB did not cross in 90 s beside a large copy, on a link that had just fallen to 1 Mbit/s. Of 24 runs side by side, two failed so.

**Cause.** The large copy began at an eighth of the old peak, about 35 MB/s, and asked for a window of 3 to 9 MB. The pacer had the new rate within two seconds, but by then those bytes had left the gate and lay in the sockets.
They took up to 70 s in the six runs that logged the rate. The small copy needed credit, which came back only once they had all arrived. It would also have shared their lane, whose pieces are decoded in order, and their connections.

The log's "does not answer probes" misled: it was from the moment of pairing. Probes were answered throughout.

| Option | Verdict |
|---|---|
| Open the window step by step after each pause | Not built: every copy pays round trips, and it does not help if the link shrinks during one |
| Drop the connections, and ask again | Not built: a slow piece would be taken for a failure, and its chunks would cross twice |
| Let a piece pass once the window is overdrawn | Not built: that is known a second late, and a page that was asked for in that second is already behind the rest |
| A lane on which a job with nothing else on its way sends a run of up to 16 chunks, one piece at a time, without credit and on a clear connection | Chosen |

The piece still obeys the cap, waits for boot sets, and passes no job of a higher priority. The first version left it to wait at the gate.
Two runs of 22 then took about 20 s, probably because the old window can also stand there. So it skips the gate too.

| Seconds from the small copy's schedule until it had arrived | Before | With the lane | And past the gate |
|---|---|---|---|
| In the case, 6 to 12 at a time | 20 to 72 in six runs at a load of about 80, and 4 to 16 in six at 330 | 3 to 22 in 22 runs | 3 to 16 in 24 runs |
| Over 80 ms, the link falls from 200 to 1 Mbit/s during the large copy | 8, 10, 59 | 5, 5, 5 | Not run |
| The same from 400 Mbit/s | Not run | 3 to 12 in five runs | 8 to 10 in five |

The other runs had a load of 200 to 400. That slows the case's first copy, and so shrinks the window and hides the bug: the first row's columns are not like for like.
But in the last, a run whose first copy raised the rate to 297 MB/s took 8 s, and one with 28 MB/s took 9.

**Test.** `a_few_chunks_pass_a_window_that_another_job_holds_one_piece_at_a_time`, and the case.

**Cost.** One more stream at each end while it is in use, and one piece that the gate does not count. A copy with longer runs still waits until the old window has arrived.
