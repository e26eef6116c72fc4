# Release 0.5.0 on up to 1,000 nodes

This was the manual's page on scale in that release. [Release 0.6.0](scale-0.6.0.md) has its own.

With 300 storage machines a site, a 3 TB flock runs at the other site 14 to 18 s after the request. That is well within the two minutes required of it,
and misses the aim of 10 s over a local boot. New data fills 96% of a 10 Gbit/s link, but the flock's whole bulk fills 63 to 80%, and the aim is 90%.
[The journal](six-hundred-machines.md#the-fourth-run) has what limits each, and other runs.

## On separate machines

| 673 machines, 1,000 nodes | East | West |
|---|--:|--:|
| Storage nodes: 1 core, 4 GiB, 8 GiB of disk | 300 | 300 |
| Link nodes: 4 cores. Five are also voters | 32 | 32 |
| Hosts | 328, on the storage machines | 8, of 8 cores |

These are virtual machines whose traffic goes through tunnels on their own cores. Plain TCP carried from 11 to 74 MB/s between pairs of link machines, and a
packet every 12 s kept the tunnels to link nodes and hosts open. The link nodes are 80 ms and 10 Gbit/s apart, over a link that queues each sender's
packets apart. Each figure is one run of a build from just before `6f85f42`. Those marked † are of [an experimental build](slow-link-nodes.md) that also left some link nodes out of
boot sets. The runs after the storms had 299 storage nodes a site.

Set the sites up as [Installing](../docs/installing.md) says, with `--metrics-listen` on every node and
`--start-hook bench/sites/start-hook.sh` on the hosts. Import with `flockshift synth ... bases` and
`import --part` from many machines. Then run these steps, whose settings are at the top of each script:

```console
$ bench/sites/measure.sh collect &
$ bench/sites/measure.sh record flock100
$ bench/sites/measure.sh move flock100
$ bench/sites/measure.sh storm flock1100 20 flock10{00..19}
```

`bench/sites/local.sh` sets up two local sites for the same steps.

Both sites formed within 90 s. The flock, its bases and 0.5 TB of small flocks were uploaded by 72 machines in under four minutes. The commit took 1.4 s, with no boot profiles to borrow.

### A 3 TB flock

It has 50 VMs of 60 GB of non-zero data on three bases, each with 2 GB of its own. A boot is 1,700 dependent
reads, a tenth of them not in its profile, and each is checked. It takes 2.9 s from local files, and 3.5 s from inside the site.

| | Bases missing | Base images held |
|---|--:|--:|
| VMs started, s | 3.5, 4.2 | 3.7 |
| **Running, s** | **18.0, 18.3** | **14.2** |
| The same for release 0.4.0 | 20.7, 20.8 | 17.2 |
| Read p99 while booting, ms | 125 † | 108 |
| Complete, s | 130 † | 76 |
| Over the link | 117.1 GB † | 47.9 GB |
| Link fill while mostly new data crosses | 94% for 55 s † | |
| From the start of bulk to the end | 80% † | about 63% |
| From the request to the end | 72% † | 51% |
| Chunks sent, and of those again | 10.85 million, 2 † | 5.61 million, 2 |

- Link nodes and hosts were restarted before each move, and the link then carried a small copy. Release 0.4.0's first run had no such copy, and the † run had no restart.
- [Bulk waits](../docs/internals/link.md) for the first 15 s. It then slows wherever clones' scattered changes are much of the work. A copy of the bases alone filled 96% of the link once under way †.
- These sites had less than 3 TB free, so a launch also waited for a sample of the room needed.
- After the † move, `verify` checked all 13.2 million chunks against their hashes, in three copies, in about 30 s. On release 0.4.0, 141 GB of such a flock, 3%, were also
  compared with the generator over NBD. No byte was wrong.

| With the bases missing †, median and busiest node | Processor seconds | Calls answered | Peak MiB |
|---|--:|--:|--:|
| West storage | 22, 31 | 35,900, 36,200 | 90, 129 |
| East storage | 11, 20 | 19,200, 19,500 | 109, 123 |
| West link | 128, 150 | 2,700, 5,100 | 334, 400 |
| East link | 96, 130 | 11,300, 16,800 | 326, 408 |
| West link nodes that vote | 133, 153 | 14,400, 597,000 | 355, 429 |
| West hosts | 4.0, 7.6 | 11, 12 | 1,332, 1,396 |

The busiest voter paces the other link nodes. Its calls follow pieces and probes, not chunks or reads.

### Twenty moves beside a boot storm

Twenty flocks of 20 VMs move while 1,000 clones boot on missing bases. Disks hold 1 GB, and boots are as above. Each west host runs 175 of them, which keeps all its cores busy.
**The second storm repeated the first one's data, which the hosts had cached,** so it shows only that the kills did no harm.

| Median and worst, or busiest † | Calm | A storage node of each site killed at 14 s, and collection running |
|---|--:|--:|
| **Moves running, s** | **24.0, 24.3** | 17.2, 18.0 |
| **Clones running, s** | **23.2, 24.1** | 11.5, 16.8 |
| Read p99 of moves and of clones, ms | 119, 146 | 90, 14 |
| Slowest read, s | 3.1 | 3.8 |
| Chunks sent again | 0 of 992,000 | 0 |
| Served by a west storage node, MB | 60, 69 | 32, 37 |
| Processor seconds of a west storage node | 3.6, 5.9 | 3.0, 5.0 |
| Of a west link node, and of one that votes | 25, 29 and 28, 32 | 20, 23 and 23, 27 |
| Of a west host | 48, 62 | 34, 38 |

No move or boot failed, and no flock was down for over 4.5 s. A collection cycle took up to 12 s.

On release 0.4.0 and like machines, with empty caches, the kills and collection added 4 s. Three copies were back 5.4 s after `node remove --force` at west, and 8.2 s at east.
No node but the link nodes had a connection to the other site.

[The promise check](promise-checker-0.5.0.md#on-673-machines) then passed on those sites, through power cuts and partitions.

### When idle

Over 15 s after that check, with 666 nodes, east's storage nodes used under 0.05 processor seconds each. West's, which had all lost power three minutes before, used 0.4 to 0.8.
The catalog leaders used 1.1 and 1.5. The median storage node held 71 to 77 MiB. With 1,000 nodes, on `7ed1806`, no storage node used over 0.2 s, and the leaders 3.4 and 1.6.

## From 10 to 1,000 nodes, on one machine

```sh
SEED=N TMPDIR=/dev/shm bench/sites/sweep.sh BINARY 5 15 50 150 500   # rows for journal/scale.csv
bench/sites/plot.sh
```

Each site has four link nodes and four hosts, and the link is 1 Gbit/s at 80 ms. A flock of 20 VMs with
100 MB each is imported and booted, then moved to a site that lacks its bases. In the storm, five clones
of another such flock boot while it arrives. Every boot read and every moved byte is checked.

Cells are the median of three runs, with the worst in brackets, of a build from between `5db69fc` and `37228f7`. They ran on
one 32-core AMD EPYC VM with data folders in memory, so no sync waits for a disk. All nodes share those cores. Counts and memory carry over to real
sites, and times do not.

![Each figure against the number of nodes](scale.svg)

| Storage nodes in both sites | 10 | 30 | 100 | 300 | 1,000 |
|---|--:|--:|--:|--:|--:|
| Both sites formed, s | 2.3 | 2.4 | 3.1 | 5.1 | 11.4 |
| Idle node, % of a core | 0.22 | 0.18 | 0.11 | 0.10 | 0.09 |
| Idle storage node, median MiB resident | 34 | 27 | 26 | 27 | 26 |
| Import, MB/s | 2,901 (2,406) | 3,419 (2,749) | 2,996 (2,605) | 2,404 (2,066) | 1,428 (1,064) |
| Move, until running, s | 1.9 (2.0) | 2.0 (2.1) | 2.1 (2.1) | 2.3 (2.4) | 2.7 (3.1) |
| Move, until complete, s | 3.1 (3.3) | 3.3 (3.6) | 3.6 (3.9) | 5.2 (5.3) | 8.3 (8.3) |
| Move, processor seconds of all nodes | 19 | 28 | 34 | 47 | 78 |
| Move, catalog commits | 157 | 165 | 199 | 250 | 290 |
| Move, catalog reads | 884 | 908 | 1,054 | 1,252 | 1,425 |
| Storm, until running, s | 1.4 (1.7) | 2.0 (2.0) | 1.8 (2.2) | 2.4 (2.9) | 3.0 (3.0) |
| Storm, busiest storage node over the mean | 1.03 (1.06) | 1.11 (1.12) | 1.36 (1.60) | 2.10 (2.16) | 3.09 (3.76) |
| Connections, median storage node | 51 | 58 | 126 | 223 | 130 |
| Connections, busiest link node | 117 | 208 | 484 | 1,288 | 4,086 |
| Peak MiB, median storage node | 50 | 38 | 29 | 31 | 27 |
| Peak MiB, busiest link node | 281 | 277 | 273 | 312 | 352 |

A storage node's work and connections level off, because it talks only to the link nodes, the hosts and
the nodes that share its partitions. A link node has several connections to every storage node. The
catalog's load follows the VMs, not their chunks or reads. From 300 nodes the storm is too small to
spread evenly. So small a copy completes later than on release 0.2.0, which took 2.4 s at 10 nodes and 5.4 s at 1,000.

[Storage](../docs/internals/storage.md) has the index at up to 300 million entries, and [the link](../docs/internals/link.md) has the cost of
learning what a 3 TB flock lacks.

## Sizing, extrapolated

The processor figures scale the 3 TB move with its bases missing, and leave out the kernel's and the tunnels' work.
It filled the link with 32 link nodes of 4 cores, and not with 24 of them. Fewer and larger ones were not tried.

| Role | Rule | For 10 Gbit/s, 2 PB and 300 storage nodes |
|---|---|---|
| Link nodes, cores | 4.2 for each Gbit/s at the destination and 3.2 at the source. Allow twice as much, and then a third more, since a quarter of the nodes carry no bulk while guests boot | 14 nodes of 8 cores |
| Link nodes, count | At least 8, and the same at both sites, since each has one partner at the other | |
| Link nodes, memory | The measured peak, with room to spare | 2 GiB each |
| Link nodes, network | About 4 times their share of the link, for three copies | 10 Gbit/s each is ample |
| Storage nodes, cores | 7 for each Gbit/s, over the whole site | 2 each |
| Storage nodes, memory | 1.5 GiB, and page cache for the index | 8 GiB or more each |
| Storage nodes, disk | Three copies of the compressed distinct data, a tenth free, and 0.5% for the index and marks. A node may sync once for each chunk, so use SSDs | 10 TB each, if the data compresses 2.3 times |
| Catalog | Five voters, each with every record in memory | 2 cores and 4 GiB each |
| Hosts | The cache, and about 400 MiB while guests write without pause | |
