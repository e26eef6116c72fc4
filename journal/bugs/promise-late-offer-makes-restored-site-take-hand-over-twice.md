# A late offer made a restored site take a hand-over twice

Found by a tester, a model, in [the fix that marks a backup's moves](promise-restored-site-takes-hand-over-twice.md). A second link node of west was paused during the move, and went on after the restore.
West and north then both confirmed flushes.

**Cause.** Any offer dropped the mark, though this one had lain in a socket since before the hand-over.

**Fix.** Before an offer drops the mark or opens a move at a restored site, that site sends the source a `Recheck`. The answer must have the job open and carry the offer's term, which a hand-over would have raised.
So any hand-over of that move is later than the restore. The transaction that acts on the answer checks that there has been no further restore. No message has changed.

| Option | Why it lost |
|---|---|
| A plain `Recheck` | It also says yes for a move that has been handed over |
| Keep the mark, and mark every new move | Each flock would arrive stopped, and no move could be live |
| Compare the job's date with the restore's | One writer must not rest on clocks |

**Test.** The case of this name. `restore_model.rs` now repeats any offer or hand-over after a restore, and finds two writers with `TrustLateOffers`.
`restored-site-takes-live-move` shows that new moves still work.

**Limit.** By the code, a source that has also been restored to the same move can vouch for it wrongly. That was not tried.

**Cost.** One more round trip at the start of each move to a site that was ever restored, and one more catalog read at any other.
