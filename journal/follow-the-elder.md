# Clones that follow their elder

## The problem

Of clones whose base is missing, one goes first, and the others wait to use it as their basis. In [the 3 TB move](six-hundred-machines.md)
the link nearly emptied for 25 of 166 s, at about the time that the elders finished. The 47 other clones then compare leaves that mostly lack nothing.

## What was tried

`follow-the-elder/follow.patch` applies to `a6aad20`. A clone walks each branch of its map as soon as its elder has finished that
branch, so the comparing is spread over the elder's copy.

The flock is 12 VMs of 4 GB on one base (`--bases 1 --own 0.033 --packages 0.03 --squeeze 1 --boot-reads 600 --nodes 3`), on six busy cores.
The patched build was compiled with less optimisation, which counts against it.

| Seconds, for each run | Complete: as it is | Following | Running: as it is | Following |
|---|--:|--:|--:|--:|
| 400 Mbit/s | 28.8, 28.2, 28.7 | 29.6, 28.3, 29.6 | 5.7, 5.7, 5.4 | 6.1, 6.0, 6.3 |
| 200 Mbit/s | 54.5 | 53.6 | | about the same |

- The first version changed nothing. Link nodes served the elder's tasks in no order, so no branch was finished until all were.
- The second took the unfinished elder as the basis for guesses too, and 14,036 chunks crossed twice.
- The third spread the dip out and did not remove it, since these cores were the limit throughout. A profile of the clones' phase was flat:
  zstd had 22%, and nothing else stood out.

## Not adopted

It showed no gain on what could be measured here. It should matter only where link nodes have idle cores while the elder crosses, and it was not run on such a cluster.
It was [adopted later](mixed-copies.md), once a large site's waits were imitated.
[Mixed copies](mixed-copies.md) later found a way to measure it, and adopted it.
