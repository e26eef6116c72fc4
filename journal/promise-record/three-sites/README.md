# A record of three sites

A tester (a model) wrote this load and checker, and ran them on a28a4c38. [The verdicts](coverage.md) are of that commit.

    export FLOCKSHIFT_BIN=… PYTHONPATH=CHECKOUT/cases/lib OUT=some/folder   # as root, with nftables
    ./load.py SEED restore,unpair,cuts    # records to OUT/runSEED, then runs check.py
    ./story.py OUT/runSEED                # the operator's steps
    ./shapes.py SEED                      # one client with an exact truth: sparse and resized disks, a mesh or a chain

Every run mixes moves, copies, schedules, salvages, clones, snapshots, rollbacks, locks and deletions, with constant `gc`.
Modes add to that: `unpair`, `restore`, `wild` (also collects and deletes between a backup and its restore), `promote`,
`faults` (kills, pauses, cuts, `site recover`), `cuts` (long ones after a salvage), `big` (three nodes a site; with `faults`, wiped disks and lost catalog files) and `long`.
A seed fixes choices, not timing. Each guest counts its writes in a block of its own, so an export says what it must hold.
Exports are deleted after the check unless bytes were wrong, so only such runs can be checked again.

## The runs that were flagged

| Run | Why |
|---|---|
| 153 | `loss-site-frees-what-its-own-holes-need-once-partner-is-restored`, and `loss-restore-brings-back-holes-that-can-no-longer-fill` |
| 53 | The second of those alone |
| 86 | Excused by C21: a `salvaged-…` snapshot of a flock whose fold left writes out. The checker still flags this |
| 7, 46, 91, 94, 95, 96, 105, 112 | Mistakes of the load or checker, since mended: `gc` left off, writes that a restore excuses, a rollback to `salvaged-…`, and a `lost_nothing: true` that was right |

## Limits

Disks are judged one by one, so P2 is checked only for its time. After a restore, the site's writes since its last named snapshot are excused.
All sites of `load.py` are paired with each other. Of 86 runs of `shapes.py`, 82 passed, and in 4 a `move` took over 90 s. The three that were looked at had caps of 10 or 40 kbit/s.
No `site recover` gave `lost_nothing: false`, so that path was not reached. The checker rejected two forgeries: a flipped bit, and dropped writes.
