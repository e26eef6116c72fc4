# 39.5, private projects: not landed

Nothing is on main. Branch `private` has the lower half. No command can make a project private yet.

## Design
- The salt is 12 bytes derived from the project's name. It is no secret, so sites and restored catalogs agree. The API must enforce it.
- A salted chunk is keyed BLAKE3 and is stored with its salt (codecs 2 and 3). Checks need no key, and old chunks are unchanged.
- `Root.salt` carries it to folds, pins and the other site. A salted disk stays salted. An unsalted one takes the salt at its next attach or fold, and its old chunks stay shared.
- The link compares a disk only with roots of its salt, or those marked `Salt::PUBLISHED`.
- `default` shares unless it is itself set private.

## Written
`format`, `tree`, `disk` (the `Sharing` record, folds, bundles, large writes, boot profiles) and `link` (entries, bases, kin, frames).

STATE

## Left
- Imports: keep the salt in the lease, give it to the client, refuse other salts, stamp roots at commit, salt witnesses, match published images. `rebase.rs` and `mend/recut.rs` still make unsalted chunks.
- Both `--sharing` options, the required choice, `dev up`, images and `disk add --from`.
- Salts in `transfer/size.rs`; hosts' right to read table `sharing`; tests, manual, link measurements.
- `blur.rs` stays, and `leak-read-time-tells-what-others-store` stays open.

## Where to aim (by reading)
- On main, different jobs share a lane's zstd window, so a piece's length can tell of another project's data. The branch starts a frame when the disk's salt changes, but misses pieces that name no disk.
- Salting at attach changes a root with no write, which comparisons of roots will see.
- A root's postcard form gains a byte, so holes' origins from earlier 0.8.0 builds would not decode. Masks and origins are unsalted.
- Each attach and fold reads two more catalog keys.
