# The catalog knows nothing of flocks

## Problem

Snapshots, holds, attachments, jobs and layouts must change together, in one Raft entry. They belong
to five crates, and the catalog lies below all of them.

## Options

**Typed commands in the state machine** (`CommitSnapshot`, `OpenHold`, ...). Each is one round trip.
But every rule then lives at the bottom of the dependency graph, and every change to a rule changes
what a log replays to, so voters one release apart could diverge.

**Optimistic transactions over opaque records.** The state machine only compares revisions and
writes bytes. Rules run in the caller, at the price of a round trip for each dependent read and a
retry on conflict.

Only the second was built. Its cost falls inside a site, where a round trip is under a millisecond,
and a move's budget is counted in 80 ms round trips.

## What followed

- Records are JSON, not postcard, so a field can be added without a migration and a backup can be read.
- Collection cannot look inside a snapshot or a disk. Whoever keeps a root writes a `Pin` in the same
  transaction, and the collector lists pins and holds at one revision. A root that is still arriving
  is a pin that names the hold which covers it, so ending the hold makes it markable in the same step.
- The danger is a crate that forgets its pin. Nothing in the types prevents that; the promise check,
  which runs collection without rest, is what would find it.
