# Counting snapshots

## The problem

A top page with patches gives the greater of its leaves' blocks and its patches' changes. That was meant for progress bars, and then went into bills.
A tester (a model) wrote 8,000 scattered blocks beside 32 MiB of data. The snapshot had 63.25 MiB, and `usage` said 32.

## Options

Only the last was built. The figures of the others are worked out for that disk.

| Option | Verdict |
|---|---|
| Add the changes to the leaves' blocks | 63.25 MiB here, but also if the guest had only overwritten its 32 MiB. That bills what never existed |
| Take changes to fall evenly over their patch's range | The same fault, since data and overwrites lie together |
| Have each fold count what it adds | It would read the leaf under every write, which is what patches were made to avoid. Two roots of one map could then differ in their count |
| Count at each snapshot's commit | Every scheduled turn would wait for those reads, and waves, moves and salvages each have a commit of their own |
| **The meter counts each snapshot once, and keeps that in memory** | Chosen. No format changes, and no commit waits |

## What it costs, and what is left

The meter's node reads the top page of each disk of each snapshot, and for a patched one its patches and the leaves below them. It counts one snapshot at a time, for at most half of the time, oldest first.
A report counts the newest 16 that its node has not, for up to 10 s.

A site that takes snapshots faster than that bills the short-lived ones by their estimates, as it does all of them for a while after the meter has moved to another node. `ls` and `show` still give the estimate.
