# A guest that was slow to freeze stayed frozen after a live move

Found by the tester "guests", a model. A snapshot gave up on a slow freeze, and a live move followed. The freeze
completed at the destination, where nobody thawed it.

**Cause.** The duty to thaw is a mark in the source's launch folder, and did not travel.

**Fix.** A guest that is owed a thaw does not leave. `depart` waits five seconds for the thaw, and `park` looks again at
the pause.

**Not done.** Thawing every guest that arrives. That would also undo a freeze by the guest's own admin.

**Test.** `cases/guests/hang-frozen-after-live-move.py`. Its hook first took 35 s, so on a busy machine the guest was thawed before the move
reached it, and the case failed in its set-up. It now takes 90 s.

**Cost.** Such a move or drain fails, and must be repeated.
