# estate
Nothing landed; all is committed on branch `estate`. The gate item `stop` is open.
- A stop takes the lock of a launch or arriving move that waits for room. Its case fails on 0dc5629e and passed once. The arriving move is untested.
- An upgraded host holds back a guest that 0.7.0 asked to stop, and no turns are given under a stop. Only the host's half has a (passing) unit test.
- A move finishes a stop that only folds (new table `stop_folding`). It compiles; its case fails in set-up, so the bug is not reproduced.
- Left: clippy, README, docs/formats.md, journal/bugs entries, all speed work, 1,000 flocks.
- journal/estate-at-500.md has one run's figures. The old site's return did not end there.
