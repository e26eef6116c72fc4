# Guests' reads crossed the link twice

Found by the tester "link", a model. Four clones read an arriving disk faster than a link of 20 Mbit/s carried it, and
twice the disk crossed. **It is much reduced, and still open.**

**Cause.** Nothing bounded the reads on their way, so their replies queued for many seconds. Whoever waited for the same
chunk gave up after 2.5 s and asked again, and delayed pings made healthy nodes look silent.

**What was tried.** Each row adds to the one before. All ran on a loaded machine.

| Change | Times the disk crossed | Chunks sent again, of about 1,550 |
|---|--:|--:|
| None (the tester's runs) | 1.9 to 2.1 | |
| A window for reads (`node/window.rs`), no time limit on joining a guest's trip, and no hedge unless a second node answers a later ping | 1.27 | 341 |
| Wait 10 s for a slower trip while the window is crowded | 1.18, 1.30, 1.18 | 200 to 482 |
| Wait for as long as it is crowded | 1.08, 1.15, 1.10 | 53 to 196 |
| Also while probes show a queue | 1.13 | 170 |
| The same, measured again later (ten runs) | 1.05 to 1.13 | 29 to 179 |
| Also, for up to 15 s, while every connection that owes pieces brings bytes (six runs) | 1.03 to 1.04 | 0 in four runs, 10, 16 |

In a logged run of the fourth row, guests gave up 116 times on a boot or bulk trip. Later logs showed those pieces arriving up to 5.5 s
after the guest gave up. The link's queue was full at about 85 ms, under the 100 ms that counts as one, which suggests that TCP was starved by drops.
The last row answers that. In its two bad runs guests still gave up, and waiting longer on a connection that is wholly silent would hold them up behind one that has died.

**Test.** `node::window::tests`. `cases/promise-guest-reads-cross-twice.py` now allows no chunk to be sent again, and stays marked as expected to fail.

**Cost.** On a link whose rate is not yet known, a burst of misses starts with 256 KiB for each link node and grows with each
round trip. While the link is crowded, going round a silent source takes one more round trip. Neither was measured. A guest whose chunk is in a slow piece now waits for it, where it used to get a second copy after 2.5 s.
