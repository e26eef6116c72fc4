# Work that follows hosts, and not disks

With 40,000 disks, each had its own transaction to attach, detach or cut, its own long poll, and three tasks. A snapshot of 40 unchanged disks took 45 commits, and hosts held 10 GB.

The least possible is one row written for each disk that changes hands, in as few commits as hosts have round trips, and nothing for a disk that is left alone.

## What was built

1. **Notices** (`disk/src/notices.rs`). Whoever takes a disk rewrites one of 256 rows of its holder, and a host watches only its own. The disks that share a row then read their records.
   A row for each disk would be exact, but someone would have to delete those of a host that never returns. A watch on all disks would send every fold to every host.
2. **No task before the first write**, and no timer every 2 s once a boot profile is stored.
3. **Idle cuts** (`disk/src/cut.rs`). A disk with nothing to store answers from memory. The coordinator then pins all such roots in one commit, which also proves that each host was still the writer.
   A fold that comes between the two pins the root itself. Anything else, such as a fence, fails the cut. Holding and releasing writes is unchanged, and so is [its model](cut.md).
4. **Grouped transactions** (`catalog/src/client/group.rs`). Each disk still runs its own, but those that are ready together share one read and one commit. After two conflicts a member goes alone.
   A call for many disks was not built: it would tie a flock's disks to the slowest, and a flock has only two or three on each of 16 hosts.
5. **Quiet journals are looked at 256 to a read.** Storage nodes read one record for each segment, 3,700 in 10 s for 1,200 disks that had been written once. That fell to 17, and the processor time of all nodes but hosts from 10.9 to 2.6 s.

## Figures

200 clones of 40 idle disks, on 16 hosts and five other nodes a site. One run each, on a machine at a load of 60 to 340, so only counts are given. The middle column also has the agent's new reconciler, which shares its gain in memory.

| | Before | With 1 to 3 | With 4 too |
|---|--:|--:|--:|
| Open long polls, at both sites | 8,307 | 354 | 354 |
| The hosts' memory, MB | 2,716 | 1,040 | 1,088 |
| Launch all: commits; reads | 9,070; 31,983 | 9,070; 16,613 | 1,124; 6,978 |
| Restart the site | 8,086; 35,050 | 8,124; 34,788 | 306; 3,869 |
| Failover | 9,822; 40,391 | 10,492; 42,159 | 1,600; 16,901 |
| Snapshot all | 9,006; 29,520 | 1,210; 6,735 | 917; 7,472 |

One of a snapshot's commits is now the disks'. The rest are its job's, whose changes explain the last column.

With 1,000 flocks, and a build that is only partly optimised, the hosts held 2.3 GB and one descriptor for each VM, and used 0.05 cores when idle, as with 200. A restart took 830 commits and 57 processor seconds.

## What is left

- **Grouping cut a restart's commits 27 times, but its processor time only from 22.5 to 15.9 s.** Rows cost the same in any commit. A third of a host's time in a launch is in the kernel, and no function but `memmove` has over 2%.
- **A disk that has been written or read still commits by itself in a cut,** unless another on its host finishes at the same moment. Forty flocks with writers took 36 and 42 commits each in two runs. The coordinator could commit those roots too, but a host would then have to hold its folds until it heard the outcome.
- Boot profiles share commits only by chance: 282 for 1,200 disks that were read within 1.3 s.
- A disk that has been written keeps two sleeping tasks until it is detached.
