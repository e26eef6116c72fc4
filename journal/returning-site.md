# What a lost site's return costs

## The problem

A site that came back after a failover took 42 s to fence 1,000 flocks. The target is 15 s.

## How it was measured

`bench estate --flocks 200 --every 10m --urgent-every 4s --hosts 8 protect failover return`, with 8,000 disks, as the benchmark was before it played whole boots. The returning site's processes start with the step,
so their counters at its end are its cost. Each row is one run, on 32 cores at a load of 130 to 210 from other work, so the seconds say little.

| Build | Catalog reads | Hosts' processor seconds | All of the site's | Disks with a journal | Seconds |
|---|--:|--:|--:|--:|--:|
| Before | 178,000 | 36 | 77 | 2,000 | 42 |
| Launches are withdrawn with the news, and a beat wakes no VM | 127,000 | 22 | 82 | 7,900 | 24 |
| A VM with no guest waits for the answers before it reads its flock | 65,000 | 8 | 59 | 3,800 | 17 |

The disks with a journal differ with each run's pace, and add to the reads and to the site's total. Hosts fold none in the last two rows.

## What was wrong

I expected the folds of the journals to be the cost. The first finding was [a second writer](bugs/loss-returned-site-serves-flocks-that-wait-for-their-fence.md): hosts attached the disks of flocks that were waiting for their fence.

The second was that each of the 8,000 VMs read its whole flock and five other records, again at every beat, to learn that it had to wait. That slowed the very comparison that it was waiting for.
Now a host's VMs share one read of the pulse, and most have lost their launch before they would read anything else.

| Option | Verdict |
|---|---|
| Hosts read each flock even once all partners have answered | It closes the hole, but adds 40,000 large reads to every restart of a site |
| The site counts as heard only when all fences are done | Its own flocks would wait for all of that |
| Withdraw the launches at every fence | A running guest's host would no longer hand in its own writes, and the job would not wait for QEMU to end |
| **Withdraw them only at a site that has yet to hear from its partners** | Chosen, and the only one built |

The cost is that a flock with no copy elsewhere boots up to 3 s later while a partner is unheard. A guest that is still running does not wait.

## What is left

The site still spends about 7 ms on each disk, two thirds of it at the link nodes and the leader. At 40,000 disks that is 300 processor seconds, so 15 s needs 20 busy cores.
1,000 flocks have not been run since. Two things are untried: folding the journals on the idle hosts, and holding back the site's own schedules, which cut flocks that are about to be fenced.
