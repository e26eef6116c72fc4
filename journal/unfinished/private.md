# 39.5, private projects: not landed

Nothing is on main. Branch `private` has salting and both `--sharing` options, but no published images.

## Design
- The salt is 12 bytes derived from the project's name. It is no secret, so sites and restored catalogs agree. The API must enforce it.
- A salted chunk is keyed BLAKE3 and is stored with its salt (codecs 2 and 3). Checks need no key, and old chunks are unchanged.
- `Root.salt` carries it to folds, pins and the other site. A salted disk stays salted. An unsalted one takes the salt at its next attach or fold, and its old chunks stay shared.
- The link compares a disk only with roots of its salt, or those marked `Salt::PUBLISHED`.
- `default` shares unless it is itself set private.

## Written
`format`, `tree`, `disk` (the `Sharing` record, folds, bundles, large writes, boot profiles) and `link` (entries, bases, kin, frames).

Also imports, mending, `site set`, `project set`, `dev up`, and the required choice for imports, credentials and `project set`.

The binary builds. Clippy never finished, and no Rust test has run, including the new `format/tests/salts.rs`. The one changed case is `leak-read-time-tells-what-others-store`, which now chooses `private`. Some tests gained a `None` argument.

That case showed no leak in 3 of 3 runs: right guesses took 87 to 88 ms, wrong ones 87, and the right one was faster in 35%, 50% and 64% of pairs (the limit is 80%).

## Left
- `image publish|ls|rm`, `disk add --from`, and imports that match images.
- The required choice for incoming transfers (`obstacle`) and network grants. Hand-made sites, and unit tests that set quotas, must choose. `project ls` does not show the choice.
- Salts in `transfer/size.rs`; hosts' right to read table `sharing`.
- Simulation, fault tests, manual, changelog, link measurements, `blur.rs`, and the case's `Expected to fail` line and README row.

## Where to aim (by reading)
- On main, different jobs share a lane's zstd window, so a piece's length can tell of another project's data. The branch starts a frame when the disk's salt changes, but misses pieces that name no disk.
- Salting at attach changes a root with no write, which comparisons of roots will see.
- A root's postcard form gains a byte, so holes' origins from earlier 0.8.0 builds would not decode. Masks and origins are unsalted.
- `import --update` of a salted flock at an `all` site stores unsalted chunks. `Import::join` has no salt.
- Each attach, fold and import request reads two more catalog keys.
