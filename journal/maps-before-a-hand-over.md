# Maps cross before a hand-over needs them

## The problem

A salvage keeps a block only if it has the pages which say that the block has not changed. Pages crossed with the bulk, behind the cap and behind other jobs.
So a source that was lost after a move cost all blocks between three scattered writes, or 4 MiB for each changed leaf: 12.6 MB of holes for 184 kB of changes in one case.
A disk whose top page had not come also took no more than 64 MiB of writes.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Hand over only once the walk has brought all pages | Two to four round trips of downtime, one for each level, and more under a cap | Lost |
| The source puts the pages in the hand-over's letter | No round trip | Lost. The source only guesses which basis the destination holds, every repeat of the letter carries them again, and a live move's pause grows by their bytes |
| The destination asks once, and takes the flock only after the answer | One round trip of downtime | Lost. It sounds safest, but see below |
| The destination asks once, while it starts the guests, and reports the launch only after the answer | At most one round trip until `move` returns, and no downtime | **Chosen** |

No design closes the window in which the source is lost and the pages are not there. If the destination has not taken the flock by then, its operator must promote the earlier snapshot,
and loses every change without even an error. If it has, the same snapshot can still be promoted, and there is a salvage to choose as well. So waiting buys nothing for its downtime.

The source walks both maps itself, which takes milliseconds, and codes each page against the basis's page in its place. The reply is bounded by 8 MiB, which is one window of QUIC.

**Many changes.** A flock may have more changed pages than that. The source measures when it makes the preview, and above 6 MiB the destination brings them through the link's usual tasks before the guests stop.
That obeys the cap and uses all link nodes. The hand-over then asks only for what differs from the preview.
My first bound was 1 MiB, to keep the uncapped reply small. But this way costs 2.6 round trips, so it is now kept for what one trip cannot carry.

**First moves.** A 3 TB flock has over 3 GB of leaves, and nothing says which of them the destination holds. So a disk with no basis gets only its top page and patches, with 256 KiB of patches for the whole flock.
That ends the wait for the top page. A base that the destination holds under another name gains only where the changes are in those patches.

## Measured

`maps-before-a-hand-over.py 1000`: one disk of 16 MiB, a round trip of 1 s, the median of five moves. The build was not optimised and the machine was overloaded, so each time includes local work. Trust the differences only to about 0.3.

| Move | Round trips until `move` returns, before | After | Downtime before, after | Bytes before | After |
|---|--:|--:|---|--:|--:|
| First | 4.27 | 4.97 | 0.57 s, 0.49 s | 16,999,539 | 17,003,362 |
| Repeat, 40 scattered writes | 2.99 | 3.80 | 0.64 s, 0.49 s | 170,582 | 175,303 |
| Repeat, 1,000 | 2.87 | 3.55 | 0.31 s, 0.40 s | 4,161,808 | 4,209,016 |
| Repeat, none | 2.84 | 2.73 | 0.45 s, 0.47 s | 0 | 0 |
| Repeat, 80 leaves that cross before the stop (one run) | 1.79 | 4.40 | 0.15 s, 0.09 s | 4,958,083 | 4,958,877 |

The extra bytes are pages that a starting guest, or the preview, has fetched too. The one call cannot claim them, since only its reply says which they are. They come to 1 to 3% of a repeat move.
I did not measure a flock of 3 TB.

## What testers then broke

| Fault | Options | Choice |
|---|---|---|
| The wait ended after 4 s, though bytes were arriving | Drop the time-out. But the launch holds the flock's lock, so a cut link would block `stop` and `salvage`. Or keep the launch from the source alone. I built that, and the case still failed: `move` follows the job at both sites | The launch is recorded after 4 s as before, with a note that pages are awaited. The job counts as launched once they have come. At first a silence ended that wait too, and a tester [lost blocks by it](bugs/loss-move-returns-without-its-changed-pages-after-a-short-cut.md) |
| The one reply had pages that the destination held: 686 kB for a move of one block | Always send names first, which costs every move a round trip. Or guess from the destination's snapshots, which misses a cancelled copy | Names first, unless the pages code into 32 KiB. So at most that much crosses needlessly |
| The reply stopped at 8 MiB without a word, and had no pages if the source had lost the basis | A larger bound would let gigabytes past the cap | The reply says whether it is complete. The rest comes through the link's usual tasks, and counts as due too |
| A flock from a template had no basis | Take any basis whose top page the destination holds. That cannot be asked inside a transaction, and a basis that is not there would skip the boot set | The flock remembers the template's maps, and the destination looks for them among its own templates |
| 0.9.0 had joined unchanged blocks with changed ones in one chunk | Try each missing chunk against the basis's bytes in its place. I built that, and 30 unchanged blocks were still lost, as before: a name proves all of a chunk or nothing. Or have every move compare all that it changed, which would hold each one up | Only while the basis is from an earlier release, the source compares the two and names such chunks. They cross with the pages |

## Left

A clone of a copy that is under way has no hand-over, and can still lack pages. Three cases that need a missing page now get it that way.
