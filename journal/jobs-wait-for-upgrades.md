# Transfers wait while the releases differ

## The problem

Release 0.5.0 cannot read a map that has [patches](patches.md). A move's first cut may have none and its last may, so a flock could be stopped and handed to a site that cannot run it. This was found by reading.
Link nodes of the two releases also refuse some of each other's calls, so a transfer stalls at a site that has both.

## The first design: ask before a job's first letter

Each site asked its link nodes and hosts for their release in the handshake, and a node remembered a good answer, so that only its first job paid the round trip. It had two gaps.

- A node that was down counted as upgraded, and the answer was remembered. If it came back on 0.5.0, nothing held jobs back.
- A job that a link node of 0.5.0 ran made no check.

Its rehearsal had also stopped moving and collecting between releases, so it could show neither.

## The second: each site checks itself, from its catalog

- **A node's record has its release.** A node that is down is known by what it last ran. Treating every silent node as old would instead have let one dead host stop all moves.
  A 0.5.0 node drops the field when it changes a record, as `node maintenance` does, so each node watches its own and writes it again.
- **Every offer is checked, at both ends.** That reads only memory, so there is no round trip and nothing to remember. The destination also checks the caller's release, which holds a job that 0.5.0 runs.
  Offers travel by a new method, which a 0.5.0 destination refuses. Guests stop only after an offer has been answered. Hand-overs, withdrawals and fences keep the old method and are never held.
- **No patches are written while any node of the site is behind.** This needed four lines and no second fold, since a small disk's writes already went straight to its leaves.
  So whatever a 0.5.0 node exports, marks or sends, it can read.
- **An upgraded link node takes jobs over from those that are not,** as if they were down.

The last came from the rehearsal. With one of east's three link nodes upgraded, a move from west passed between two old nodes, was handed over, and only then stalled on a call between east's link nodes.

That exposed one more fault. The new runner pinned the arriving roots, an old node answered the withdrawal and closed the hold, and the pins that it did not know were left to stop collection as a damaged map.
A job now pins them only once its site is upgraded.

`scripts/check-upgrade.sh` then passed from 0.5.0, once, with 4,683 guest writes. After each of the first eight nodes, a move each way waited with its cause and its disk writable, and was cancelled. After the last two, both moved.
Collection named the release while one node of four was new, and otherwise ran. A hand-over that 0.5.0 had recorded was finished by a new link node with an old destination, and a promotion fenced the other release's site, both ways.

## Options that lost

- **An upgraded host refuses an old link node's cut.** A move of 0.5.0 goes on without its first cut, so this would only have failed the last one, with the guests stopped.
- **It refuses to shut guests down.** `--force` asks no host, and the call that it does make is also the one that fences.
- **Write a record that 0.5.0 must read for each offer, in a form that it cannot.** That is a format change made only to break a reader, and its error names the wrong cause.

## What it leaves

Code that is already installed cannot be made to check. Between two link nodes of 0.5.0, a move whose data is all held may be handed over in the moment before the job is taken over. It then waits, with the release as its cause,
and so do its guests' reads of what has not arrived. The same holds for a move that is arriving when an upgrade begins, or that reaches a host which was upgraded before its link nodes. The manual's steps avoid all three.
