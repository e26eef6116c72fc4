# A site that was down asks first

## The problem

East is really down, and west fails it over. East starts again before its link does, and its hosts serve the flocks that its catalog still calls its own. The operator's word was true, and there are two writers.
With the link up it was a race between east's hosts and west's letter, which a model that studied 0.9.0 saw the hosts win once.

## How does a site know that it was down?

| Option | Verdict |
|---|---|
| Every start of a link node counts | It needs no clock. But a restart of one second during a cut would then need the operator, though no failover can have happened |
| A lease from the standby | Guests stop at each cut |
| The date of the catalog's last commit | An idle site makes none |
| **A pulse every 2 s, and a gap of 7 s** | Chosen. A failover needs 8 s of silence |

A node that has itself seen the site working in the last 7 s, by its monotonic clock, ignores the date. Otherwise two link nodes whose clocks differ would each find a gap in the other's every beat, and the site would never be sure.
A host with a wrong clock waits for the next beat.

A slow catalog makes a gap too, and rightly: a failover takes it for a death. So a gap must cost little. It stops and fences nothing, and the question is one call for up to 2,048 flocks.

## What waits

| Option | Verdict |
|---|---|
| Ask for each flock as it attaches | A thousand calls, and a record for each |
| Ask only the holders of a copy | A holder can have passed the flock on and been restored or lost since. That is the inference that [the list of sites](list-of-sites.md) removed |
| **Compare all terms with every partner** | Chosen. That code already ran after each pairing |

Three kinds of flock do not wait. One with no copy cannot have been failed over. Nor can one that came after the outage. One whose promotion no other site has heard of does not wait for its former home. Without those two, west could not
start what it takes from a dead east after a blip of its own.

Each of the three was at first too wide, and a tester (a model) made a second writer of each: by [a restore that forgot the copy](bugs/loss-restored-site-forgets-that-its-flock-has-a-copy.md),
[a hand-over that lay in a socket](bugs/loss-woken-site-takes-hand-over-that-was-failed-over.md) and [a third site](bugs/loss-returned-site-runs-untold-promotion-unasked.md).

A guest that outlived its host's agent gets 3 s for the answer, and then goes on. Holding it would stall every guest of a site during an upgrade, while the partner runs the other release.

## The race with a failover under way

East can return and ask just before west promotes. West's watcher asks only twice a second, so it may still count east as down. The question therefore raises a counter at west, which the promotion's transaction reads.
The model finds the second writer without it.

## Cost

A paired site commits one small record every 2 s. A power cut during an outage of the link needs `site resume --force`. An agent that restarts while no link node is up serves such flocks only to guests that still run.
