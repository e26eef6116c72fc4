# New transfers wait while the releases differ

## The problem

Release 0.5.0 cannot read a map that has [patches](patches.md). A move's first cut may have none and its last may, so a flock could be stopped and handed to a site that cannot run it. This was found by reading.
The rehearsal of an upgrade failed for another reason: link nodes of the two releases refuse each other's import vouchers.

## Options

- **Write no patches until every node of both sites is upgraded.** Moves would go on throughout. It needs a record of each node's release, and the old fold kept beside the new one. Not built.
- **Check just before the guests stop.** It costs no round trip at the start, but a copy would fail instead of waiting. Not built.
- **Check before a job's first letter.** Chosen. Each site asks its link nodes and hosts for their release in the handshake. A node remembers a good answer, so only its first job pays the round trip.

`scripts/check-upgrade.sh` passed with it, once: a move asked for between the releases waited with its flock running, and then finished.

## What it leaves

- A node that is down at the check counts as upgraded, and the answer is remembered. If it returns on 0.5.0, nothing holds jobs back.
- A job that a link node of 0.5.0 runs makes no check.
- The rehearsal no longer moves or collects between releases, which it used to.
