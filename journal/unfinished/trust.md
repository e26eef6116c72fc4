# Trust (issue 39.2, 39.3) and the rebuilt site's false loss

Nothing has landed. The false loss is still open on main; its fix is one commit on branch `trust`.

**Cause.** A site's first roster has no keys until each node announces itself, and backups of 0.7.0 or earlier have no roster. A restore took a new machine of a member's name for that member, recorded no lost witness, and so counted absence as proven.

**Fix.** `Restore::has_heard` (`catalog/src/epoch/takeover.rs`) needs the answering key to match the roster's, or else the backup's enrolment.

**Measured.** `wrong-rebuilt-site-calls-snapshot-on-unknown-nodes-lost`, `--jobs 5 --repeat 10`: the release build of 0dc5629e failed 10 of 10, and the fixed debug build passed 10 of 10. Builds and load differed and the bug is a race, so this is not a like-for-like comparison. The cause was found by reading; no failing backup was inspected.

**Not run.** The new unit test, the tests of `catalog` and `node`, the simulation, the case's control and all other restore cases.

**Before landing.** Rebase, run those, and delete the case's README row: the commit removes only its mark. No other existing test changed.

**Where to aim.** `Roster::is_among` still accepts any key for a keyless member, for vouching and in `judge`. Restores of older releases' backups.

**Not written.** Roles in certificates, `site rotate`, encrypted backups, the LUKS recipe, the test of every role, docs/security.md, the Trust section and the README limit.

**For roles, found by reading.**
- Every node reads the authority's key to renew itself (`node/src/certificate.rs`). Renewal must become a call first.
- Storage nodes can vote (`Node::can_vote`), and a voter has every secret on disk. Only a host with no other role can be confined.
- `catalog.relay.v1` forwards any method to any peer under the voter's identity, which would pass over role checks.
- `Heartbeat` and `Announce` take the node's name from the body, not the certificate.
- A restore calls `Promise` from a node of any role, so confining it changes `site restore` on hosts.
