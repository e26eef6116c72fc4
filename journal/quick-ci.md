# A quicker CI

**Problem.** `.ci/run` took 50 to 62 minutes on 32 cores, ran its stages in turn and timed none.

| Change | What it gave by itself |
|---|---|
| No builds of earlier releases | Two release builds fewer. One takes 35 minutes of processor time |
| Builds and lints side by side | Not measured alone |
| The checker's four runs beside the tests | 90, 146, 240 and 255 s now lie within the tests' 432 s |
| The 25 long cases beside everything | Their 680 s lie within the rest. One sleeps for 610 s, until nodes are given up |
| 24 short cases at once, where there were 10 | Not measured alone |
| Open cases on demand | 63 fewer, none of which could fail a run |
| Scratch folders on a tmpfs | See below |

**A wrong guess.** I took the processors to be the limit. With tests, three checkers and 24 cases on one disk, beside other work, the
load was 260 with a quarter of the time spent waiting for that disk, at 12,000 writes a second. Five voters a site sync more than three did.
124 tests took 590 s, the checkers 613 to 792 s, and two cases missed the waits of their set-ups. On a tmpfs the other 768 tests
took 228 s, and both cases passed. Those are different tests under different loads, so they give no ratio.

No check in CI cuts a machine's power, so none could see a missing sync on the disk either. Those that need a real file system mount one.
The cost is that syncs are quick in CI, which narrows some races. `scripts/test.sh` by itself still uses the disk.

**What the tmpfs broke.** Two tests that allow a copy 100 kB failed 4 of 32 and 2 of 24 runs. A new pair of sites spends about 400 kB on
handshakes in its first seconds, on 0.7.0 too, and the imports now ended before those did. Both first wait for a quiet link, with their
limits unchanged, and passed 64 of 64 and 48 of 48. The second's copies then cost 5 kB.

**Not tried.** A setting for the 10 minutes after which a node is given up, and more than eight cluster tests at once.
