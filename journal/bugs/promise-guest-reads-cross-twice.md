# Guests' reads crossed the link twice

Found by the tester "link", a model. Four clones read an arriving disk faster than a link of 20 Mbit/s carried it, and
twice the disk crossed. **No slow link causes it any more. The case stays open, for machines whose nodes stall.**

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

**One owner.** Each of those rows was an excuse for not giving up, so the giving up itself went. A chunk belongs to its trip until the trip ends, its overtaking fails, or
a node is silent. A source's node counts as silent only if another has answered a later ping, and a process that wakes late first reads what has come.
A claim's keeper is waited for while it answers other claims. The time limit had also broken a cycle, in which a repeated piece borrows blocks from itself. Such pieces now borrow nothing.

A guest could then wait long for a piece that TCP starved of, so the site's new reads make way for it. These are the worst reads of `bench/slow-reads.py` with no fault, in seconds, at loads of 100 to 250:

| Build | 6 guests, 4 KiB, 8 Mbit/s | 24 guests, 256 KiB, 20 Mbit/s |
|---|---|---|
| Giving up after 1.8 s | 1.3, 1.4, 2.1, 2.4, 2.6 | 6.8, 7.2, 7.7, 14.0 |
| One owner | 1.4, 1.8, 3.9, 4.2, 6.7 | 3.6, 8.7, 8.9, 11.3 |
| **And making way** | 1.4, 1.5, 2.0, 3.0, 3.4 | 5.0, 5.6, 5.8, 8.8 |

**What is left.** Before the changes for keepers and for waking late, 10 runs of the case in 15 sent 1.04 or 1.05 times the disk and nothing again. Four of the others ran together,
beside a compiler at a load of about 150. The two whose logs were kept showed no failed trip, and catalog heartbeats that often took over 100 ms.
A node that is silent for 0.3 s cannot be told from a paused one, and the manual promises that guests go round those. P6 allows a repeat after such a stall, and the case does not.
Waiting a second or more would spare those bytes, and hold every read that a paused node has claimed for as long. It was not built.

**Test.** `a_guest_waits_for_a_piece_however_slowly_it_comes`, and `node::window::tests`.

**Cost.** On a link whose rate is not yet known, a burst of misses starts with 256 KiB for each link node and grows with each
round trip. Going round a silent source takes one more round trip. Neither was measured. A guest whose chunk is in a slow piece now waits for it, where it used to get a second copy after 2.5 s.
