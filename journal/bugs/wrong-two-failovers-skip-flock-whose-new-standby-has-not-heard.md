# Two failovers were done and both skipped a flock, one for the other and one for an old `--off`

Found by a tester (a model), by reading, and then shown on three sites.

**Promise.** A failover accounts for every flock, and skips one for its standby "unless north says that it would not take it" (homes.md, "More than two sites"; plans.md).

**How it showed.** `shop` runs at east, has a whole copy at west, and `protect --off`. The link from east to north is cut, `protect east:shop north` is run, and east is lost.
The failover at west is `done`: "its standby is site north". That at north is `done` too: "it has no copy here, as `protect --off` chose". North was up and answered west.
The flock runs nowhere, and no row tells the operator to promote west's copy. 3 of 3 runs. If north last heard of a schedule to west instead, both rows fail and name that command.

**Cause.** `answer` in `crates/flock/src/protect/disowned.rs` disowns a candidate only if `need.is_another_standbys()`. North's candidate is skipped for another reason, its stale `Cover::Waived` (`Need::without_copy`), and so counts as seen to.

**Where else to look.** The same function's other half: [a standby that once deleted its copy](wrong-failover-skips-flock-for-standby-that-once-deleted-its-copy.md).

**Fix.** A site also disowns a flock that it would skip for `protect --off`.

**Test.** The case of this name.
