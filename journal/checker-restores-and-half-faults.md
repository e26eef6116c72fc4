# The checker: restores, half-working nodes, and exact counts

The worst bugs of 0.6.0 were in what the checker never did: restoring a backup of busy flocks, and faults that leave a node half
working. Its rules for P5, P6 and freed space also had slack in which a few chunks could hide.

## Restores

| Option | Verdict |
|---|---|
| One more fault in the deck | Every actor would have to survive losing its own records. Not built |
| Cancel the tenants at the loss | What their last command did at the other site is then unknown, which weakens the rule of one writer |
| **Back up in the midst of the tenants' actions, and lose the catalog between them** | Guests write on, and a move is under way, but the checker knows where each flock belongs |

An operator then goes by names and `status` alone. Waiting for `status` to finish checking was tried and dropped: each
loss that a read meets starts the check again.

| Found in the first twenty restores | |
|---|---|
| [A restored move never ends](bugs/hang-restored-move-was-long-since-taken.md) | Twice |
| [`status` lags behind a damaged flock](bugs/wrong-status-lags-behind-a-damaged-flock.md) | Five times |
| [A sound snapshot counts as damaged](bugs/wrong-sound-snapshot-borrows-lost-profile-after-restore.md) | Once |

## Half-working nodes

A firewall rule matches a node by its group, and silences the connections that it dials. Dropping every packet one way would
only be a cut of both, since TCP needs its acknowledgements. A fault that merely lasts some seconds shows that the site recovers,
and not that it works meanwhile, so each lasts until a round of work is done. The first run found
[a false report from `verify`](bugs/wrong-verify-reports-loss-from-cut-off-link-node.md).

These faults have a run of their own, since a node's data is then a mount, which the other faults cannot wipe or roll back.

## Exact counts

With no fault, the chunks that crossed equalled those that the packs said must cross. The one exception, 566 for 563, was at a
load of 200 on 32 cores: a guest's fetch goes unclaimed after 0.3 s of silence, and no counter shows that. So the checker
asks every node for its counters ten times a second, and allows such repeats only if it met a silence itself.

A full node says that it is catching up for as long as it is full, so the count of cycles starts after the first that every node swept.
Under load the count stays inexact, since other tenants' transfers may rightly put a cycle off.

## Each rule was seen to fail

| Build | Verdict | The old rule |
|---|---|---|
| `P5-few` | 454 chunks for 413 | Allowed its 1.7 MB, up to 3.4 |
| `P6` | 787 chunks for 552 | |
| `space`, then sparing one chunk in 256 | One chunk left in the trial, and 886,050 bytes at the end | Allowed up to 1 MiB |
| A restored site told that the other has nothing left to fetch. The patch is not kept, since that code was rewritten | The flock that had left never arrived | |
| 0.6.0 with `--restores` | A job never ended, and no credential was named | |
| 0.6.0 with `--halfway` | The site stopped | |

A mutant that skipped the survey after a restore was not caught, presumably because the first read of a lost chunk starts one.

## The trial of cuts that once took over 60 s

It was run eight more times at a load of about 200 on 32 cores. None of its 240 exports took over 2.3 s. With the data on the shared disk,
a trial still took about 50 s, of which 17 were exports. So slowness can explain a trial that is still exporting at 60 s, and no hang was seen.
