# A failover skipped a flock for a standby that knew nothing of it

Found by a tester (a model), by reading, and then shown on three sites.

**Promise.** A failover accounts for every flock, and skips one for its standby "unless north says that it would not take it" (homes.md, "More than two sites"; plans.md).

**How it showed.** `shop` once moved from north to west, and north's copy was deleted. While the link from east to north is cut, it moves to east, whose project is protected to north. East is lost.
The failover at west, which has the move's whole snapshot, is `done`: "its standby is site north". That at north is `done` with no rows. The flock runs nowhere, and nothing says so. 3 of 3 runs.
If the flock has never been at north, west's row fails and names `promote --force`.

**Cause.** `answer` in `crates/flock/src/protect/disowned.rs` takes any `Remnant`, and any `Flock` record that is no candidate, as proof that the flock "has left the lost site, or has been deleted here". It compares no terms. A `Remnant` stays for good once a moved flock's copy is deleted.

**Where else to look.** The record's half has the same fault: a copy at north that still follows an earlier home is no candidate, and is not disowned. See also [the stale `--off`](wrong-two-failovers-skip-flock-whose-new-standby-has-not-heard.md).

**Fix.** The question carries the asker's term. A record or a remnant excuses the flock only if its term is later, and names neither the lost site nor the asker.

**Test.** The case of this name.
