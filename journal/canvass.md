# When a promotion's job is done

[The census](census.md) has replaced this design.

The job must not say `done` while an earlier home confirms writes, and should not wait for a lost site that never had the flock.

**Decision.** The job visits every site itself, with letters that the sites in between forward. Each site says whom it is paired with, who holds snapshots, and what its
standing was before the promotion. If the latest of those standings was live, that home gave the flock to nobody, so a silent site cannot have it by a move.
[The manual](../docs/homes.md#when-a-site-is-lost) has the rule. Notices still spread the term without the job.

| Option | Why it lost |
|---|---|
| Each site reports its unanswered notices | It sees two pairings only. Made recursive, sites in a ring wait for each other |
| Follow only the homes that each site knows of | The first home forgets a flock that it has moved away and deleted, and a restored site knows an old home |
| Wait for every site, and allow a cancel | Safe, but after any site is lost, each promotion needs an operator |

**Model.** `crates/flock/tests/relay_model.rs` drives the rules in `canvass.rs`, over a chain, a fork and a ring of four sites: about a million states. Its copies may be of any age.
It found that a promotion which had lost to a rival left no trace for the winner's job, which `note_rival` mends. It also has [a catalog restore](hearsay.md).

**Limit.** A job cannot know of a rival promotion at a silent site that no other lists as holding a snapshot. That promotion's own job stays open.

**Cost.** One round trip along the route to each site, and one small record for each promoted flock at each site.
