# Plans: written, not landed, never run

Nothing is on main. No test was run and nothing was measured.

## Design
- A plan is a job (`Task::Plan`) with one `plan_item` record for each flock. A command drafts it, and one transaction records it.
- An item is stored by the transaction that records its move, copy or launch, which is meant to make that exactly-once at no extra commit. Ends are stored in batches.
- 128 flocks are under way at once, by priority and `after`. A stuck one loses its place after 10 s. Each gets up to three jobs.
- A cancel, a list's deadline and a catalog restore share one path: begin nothing, and wind up. A restored plan ends `unknown`.
- A second plan waits for a flock's move, or adopts it.
- An evacuation refuses moves in, and finds new flocks by one blindly written record. It ends only once no other site needs its data.
- Whether a flock stays stopped is decided at the hand-over (`move --keep-stopped`).
- A failover promotes and records the launch in one transaction. It is refused if the old site says within 3 s that it commits and has under two storage nodes down. `--even-if-up` overrides that.
- `Flock::displaced_from` says what a failback takes.

## Left
- The simulation scenario, the checker, the whole-cycle case and its run at 200 flocks.
- Both runbooks, docs/plans.md, journal/plans.md, formats.md, commands.md, openapi.json and the changelog.
- The failover's dry run does not call the readiness check, so it says "ready" wrongly. It must not land so.
- `site rehearse`, whose clones `site::residents` must leave out.
- Drafting a site's plan lists the whole flock table.

## Where to aim
- `Turn::update` after a commit whose outcome is unknown.
- A cancel with the link cut after a hand-over.
- Job quotas, which `Turn::begin` also applies to failovers and adopted moves.
- A stale `displaced_from` after a promotion by hand.
- Deaf guests that fill the lane of 32 moves.

## State of the code
- Commit 4a330079 has only new files, never compiled: `flock/src/plan/`, `api/src/server/plans.rs`, `flockshift/src/plans.rs` and `flockshift/src/plans/`.
- The edits to existing files are not applied. `plans.wiring.py`, beside this note, holds them. Run it from the repository's root; it has never been run.
- It lacks one edit: `sites.rs` needs a flattened `Plan(crate::plans::SiteCommand)` variant and its arm.
- It adds the `wildmatch` crate, which has not been fetched.
- No existing test or case was changed.
