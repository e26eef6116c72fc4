# Slow link nodes and the start of a boot

## The problem

On [673 machines](six-hundred-machines.md#the-fourth-run), three to five of the link machines lost a third to a half of their time to others. Which ones changed within minutes.
Every boot set has a part at every link node, and every guest's misses visit all eight quiet ones, so the slowest holds up every VM. Boot sets were complete
after 4.5 to 9.3 s, and a guest's first few reads lost 1 to 2 s.

## For misses: hosts pass over a node that lags

A reply now gives the link's round trip. A host keeps a mean of what each node's misses took beyond that, and skips a node that is 5 ms over one and a half times
the median. In one move two nodes took 453 and 178 ms a miss, against 97 for the rest. They got 93 and 133 misses, where an even share was 550.

A second call to another node was not built. It would wait on the claims that the first holds.

## For boot sets: nothing that was tried helped

All of these are in [the experimental build](slow-link-nodes/experiments.patch), which applies to `7546a3e`. Each was one or two runs, and runs of one build differ by 2 s.

| | Seen |
|---|---|
| Sound every pair before staging, and leave out the slow | See below |
| A quarter of the wait for company in the boot class | A look-up took 62 ms, against 66 |
| No boot sets on the quiet nodes | Boot sets complete after 7.0 s, against 4.5 |
| The first fifth of each profile 0.7 s ahead of the rest | Half of those fifths were complete after 3.6 and 4.7 s, when most of the whole would have been |
| Claiming pages without a look first | No sooner. After the hand-over, two thirds of the claims were for pages that had come |
| A held basis's late leaves beside the early ones | The early ones came after 7.6 and 13.2 s, against 5 |

**Sounding looked sure to work.** Twenty probes in turn over an idle link gave means of 87 to 94 ms for exactly the four slow pairs, and 80 to 83 for the rest.
The product cannot wait 2 s, so it sent eight probes 4 ms apart. On new connections that found the slow nodes in one run, and in another named three fast ones beside them. On old connections many fast pairs showed
100 ms or more, for a reason that was not found, and the wrong nodes were left out. A mean that each node keeps up all the time might work, but an idle link would then carry more probes.

**I took the 66 ms of a look-up for its wait for company.** It did not fall with that wait. It is probably the cost of calling 300 nodes, and of waiting for the slowest. A boot set takes about twenty such steps in turn,
and five trips over the link.

What was kept removes steps. A task reads branches while it asks for their seals, where it took three steps for each level. Families are found in three trips, not six.
Neither showed above the noise.

## What might

- Guests start after 3.5 s, though the maps are here after 1.5 to 2.4 s. These sites were too small to hold 3 TB, so the launch waited until 2 to 2.9 s for a sample of the room needed. A real site would not.
- The hand-over restarts the job, which surveys every boot set again just as the guests start.
- A boot set could cross as one stream for each disk, read by the source from the profile. The destination would still have to say what it lacks first.
