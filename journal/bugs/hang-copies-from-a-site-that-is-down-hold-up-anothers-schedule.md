# Stalled copies from a site that was down kept another site's flock from its standby

Found by a tester (a model), from an earlier tester's lead, and shown on three sites with the default limits.

**Promise.** W1 and W9: a schedule's copy waits for its link, and is normally at most an interval and one copy old (protection.md). Here east, west and the link between them all work.

**How it showed.** North is lost with 32 copies under way to west, which is the default of `job limits --copies`. A flock of 48 MiB at east is then protected to west. Its copy stays "waiting for earlier jobs" for the 90 s that the case allows, and nothing would end that. 2 of 2 runs. With 31 stalled copies it arrives.
It was the same, once, after `site failover north west` had promoted all 32 flocks: the stalled copies, which were made by hand, stay open. So one site's disaster can end another's protection, until someone cancels them or gives north up. `status` calls the copy late.

**Cause.** A destination's queue of copies (`crates/flock/src/runner/supervisor.rs`) is shared by all sources, and a job keeps its place until it has arrived, also while its source is unreachable.

**Where else to look.** `hang-moves-to-a-site-that-is-down-hold-up-moves-to-another` is the same mistake at the source. Moves that send rounds use this queue too, so an evacuation with `--when complete` should wait as well.

**A fix to try.** Do not count a job whose partner is among the node's `outages`. Let it take a place again when that site answers.
