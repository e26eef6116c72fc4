# A record, checked against every promise

A tester (a model) wrote `wide/`, and took the other two loads from earlier testers. [The verdicts](coverage.md) are of 1dba5e94, and another tester made [that run](#the-last-run).
[The check of 0.10.0](../promise-check-0.10.0.md) reuses these loads, and has changed four trials to fit that release.

    ./run.sh path/to/flockshift [FOLDER] [ROUNDS]    # as root; writes FOLDER/coverage.md, and exits 1 unless all held

It needs Python 3.11, nftables, qemu-utils, cc, e2fsprogs and loop devices. Each run has its own network namespace. Allow about half an hour a round.

| Variable | |
|---|---|
| `TINY_GUEST` | The folder that `scripts/tiny-guest.sh` prints. Without it, no real guest runs |
| `OLD_RELEASE` | The binary that `scripts/old-release.sh` prints, for U8 to U10 |
| `PAGE` | If set, `scripts/check-page.sh` runs too, for R10. Run `npm ci` in `crates/api/web` first |
| `ONLY`, `JOBS`, `SEED` | A pattern for the commands to run, how many at once (4), and the seeds. A seed fixes choices, not timing |

| Part | What it does |
|---|---|
| `wide/cross.py SEED SECONDS MODES` | Three sites. A client that knows its flock's exact bytes mixes large writes, trims, resizes, updates, restores, clones, moves, failovers, failbacks, schedules, locks and quotas, beside constant `gc`. Requests are cut off, doubled and repeated late under one id |
| `wide/trials.py NAME` | A short script for promises that no load reaches. `--list` names them. Some in `wide/more.py` only run the project's own cases |
| `wide/story.py FOLDER [WORD]` | Prints a record of either |
| `three-sites/` | Salvage, deletion at the source, unpairing and restores, with guests that never rest |
| `two-sites/` | Sites of eight nodes with racks, under some forty kinds of fault. `doctor.py` forges its records |

Modes of `cross.py`: `faults` (kills, pauses, cuts), `big` (three nodes a site), `unpair`, `race` (a second operator on the same flock), `holes`
(salvage, then changes with no reads until all is whole), `restore` (of catalogs), `tiny` (blank and very small disks) and `arriving` (a low cap).

## The last run

On a release build of 1dba5e94, six at a time, beside CI: one whole round (`SEED=2200`, 16 minutes), its `two-sites` loads and its `cross` loads with faults again (`SEED=2300`),
and one `two-sites` load with `--faults site_power,ok_to_stop`, since the first round had met neither. Every run ended. None showed wrong bytes, or a loss that the manual does not allow.

| Flagged | Why |
|---|---|
| B7, B8, L10 | Known issues, shown by their cases |
| Q12 | **New.** Open imports pass twice `--disk` by the requests under way: 264 to 296 MiB for 256, in two runs on this build and two on a slightly earlier one. It has no case in `cases/` |
| S22 | In `two230020`, `gc` between a backup and its restore freed what the backup refers to. [The manual allows that](../../docs/internals/losses.md), and the `catalog` load does not, so it got stuck and skipped its last steps. The load is not mended |
| I18, no longer | In `two220017`, `restore --before` passed over a snapshot that was still being made, as the manual now says. The rule was mended to allow just that, and the record judged again |

A rehearsal on the earlier build, which is not counted, raised a false alarm for I13 and I15: the `plans` load launched every VM, and expected only some. That is mended. No second person has checked either change.
Of the promises that the run before did not reach, S17, I17, L8, L9 and Q12 now have trials, L4, L10, R10 and U7 use the project's checks, and L5 has both. M25 is still not reached.

## Limits

"Held" means only that this record has no breach. [The known issues](../../README.md#known-issues) break more promises, in ways that these loads do not provoke.
`wide/` judges as it goes, and writes each verdict into its record, so its records cannot be judged again. Its only test by forgery was a client that skipped writes, which it caught.
Its client has one request in flight. A plan that hangs shows as S22. Its quota on jobs is 2, to avoid the bug that 1 found.
`notes.tsv` has the table's notes, which are written by hand. One run of `two-sites` also tries the known bugs of 0.8.0. `run.sh` exits 1 while B7, B8, L10 and Q12 are broken.
