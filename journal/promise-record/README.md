# A record, checked against every promise

A tester (a model) wrote `wide/`, and took the other two loads from earlier testers. [The verdicts](coverage.md) are of 2de1cb0e.

    ./run.sh path/to/flockshift [FOLDER] [ROUNDS]    # as root; writes FOLDER/coverage.md, and exits 1 unless all held

It needs Python 3.11, nftables, qemu-utils, cc, e2fsprogs and loop devices. Each run has its own network namespace. Allow about half an hour a round.

| Variable | |
|---|---|
| `TINY_GUEST` | The folder that `scripts/tiny-guest.sh` prints. Without it, no real guest runs |
| `OLD_RELEASE` | The binary that `scripts/old-release.sh` prints, for U8 to U10 |
| `ONLY`, `JOBS`, `SEED` | A pattern for the commands to run, how many at once (4), and the seeds. A seed fixes choices, not timing |

| Part | What it does |
|---|---|
| `wide/cross.py SEED SECONDS MODES` | Three sites. A client that knows its flock's exact bytes mixes large writes, trims, resizes, updates, restores, clones, moves, failovers, failbacks, schedules, locks and quotas, beside constant `gc`. Requests are cut off, doubled and repeated late under one id |
| `wide/trials.py NAME` | A short script for promises that no load reaches. `--list` names them |
| `wide/story.py FOLDER [WORD]` | Prints a record of either |
| `three-sites/` | Salvage, deletion at the source, unpairing and restores, with guests that never rest |
| `two-sites/` | Sites of eight nodes with racks, under some forty kinds of fault. `doctor.py` forges its records |

Modes of `cross.py`: `faults` (kills, pauses, cuts), `big` (three nodes a site), `unpair`, `race` (a second operator on the same flock), `holes`
(salvage, then changes with no reads until all is whole), `restore` (of catalogs), `tiny` (blank and very small disks) and `arriving` (a low cap).

## Limits

`wide/` judges as it goes, and writes each verdict into its record, so its records cannot be judged again. Its only test by forgery was a client that skipped writes, which it caught.
Its client has one request in flight. A plan that hangs shows as S22. Its quota on jobs is 2, to avoid the bug that 1 found.
`notes.tsv` has the table's notes, which are written by hand. One run of `two-sites` also tries known bugs, and fails on B7 and B8 while `promise-held-blocks-cross-again` is open.
