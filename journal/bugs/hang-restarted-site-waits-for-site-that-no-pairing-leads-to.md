# A restarted site waits for a site that no pairing leads to

Found by a tester (a model). It is a regression: the build from before the gate passes.

**The promise.** A site that comes back asks which flocks have been taken. "With the link up that takes one round trip, and you do nothing" (docs/homes.md).

**How it showed.** East is paired with west, and west with north. After a plain `site unpair east west`, east has no partner and no problem. Its link node restarts, with every site up. No flock that was ever copied is served again, since north "has yet to say".
That comes back at every restart. A plain `site unpair west north` does the same to east, whose operator has done nothing. Every run shows it, and none with the pairings left alone. `status` names the cures, but only once the flocks are down.

**The cause.** `pulse::rivals` in `crates/flock/src/homes/pulse.rs` counts every listed site that this one has never met, and no unpairing takes one off the list. `relay::pass_on` needs a chain of present pairings to it, and fails for ever with none.

**Fix.** "No pairing leads there" is an answer, if every site on the way says so and none has given a site up or may have forgotten one. `promote --force` is refused where it gets that answer about the home.

**Test.** The case of this name, and `loss-promotion-at-parted-stranger-leaves-home-writing`.
