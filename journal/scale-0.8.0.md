# The figures of 0.8.0 at scale

These stood in the manual until 0.10.0. [An estate on separate machines](estate-on-machines.md) has their causes, and [the tables of 0.6.0](scale-0.6.0/tables.md) the last move of a whole 3 TB flock.

## The runs

On 67 machines, one command evacuated 40,000 VMs in 92 s, and another failed them over in 60 s. They had **a tenth of the link and of the writes** that the targets assume, and an easier benchmark than today's.

| Virtual machines in each site | A whole estate | One large flock |
|---|--:|--:|
| Storage nodes | 15, of 2 cores | 75, of 1 core |
| Link nodes | 4, of 8 cores | 8, of 4 cores |
| Voters | 4, of 4 cores, and a link node | Five of the link nodes |
| Hosts | 10, of 4 cores | 4, of 4 cores |
| The link, with a round trip of 80 ms | 1 Gbit/s | 2.5 Gbit/s |

Traffic goes through tunnels on the machines' own cores, with a round trip of about 2 ms within a site. Its packets have up to 60,000 bytes, which spares the kernel work. Processors differ by up to a factor of two.
Each figure is one run of a build from just before 0.8.0, and misses are in bold. [The journal](estate-on-machines.md) has the commands, every run and the limits behind the misses.

### A whole estate

There are 1,000 flocks of 2 to 256 VMs, on sparse disks. A program stands in for the guests. A VM is *running* once it has checked a few reads of its base and its last writes, and flushed another. **A real boot reads hundreds of times more.**
No boot found a wrong byte, and only failovers lost a flushed write. The rest of the disks was not read back in full.

In the first table the guests write 80 to 105 MB/s, very unevenly. A tenth of the flocks have a high priority and 30 s schedules, and the rest 2 minute ones.

| | Measured | Target |
|---|--:|--:|
| Work lost with the site, read from the recovered disks: the tenth, and all | 32 s, 123 s | 60 s, 300 s |
| `site failover`, until the tenth runs, and all | 21 s, 60 s | 120 s, 300 s |
| `site evacuate`, until all run, and complete | 92 s, 93 s | Complete in 900 s |
| A flock's longest downtime in it, as its move reports it | 3.6 s | 10 s over a local restart's |
| Until all are protected again | 242 s more | 300 s |
| An evacuation that loses the destination's rack with the leader: all run, and complete | **201 s, 341 s** | 30 s more |
| Writes' p99 without schedules, and with them | 164 to 415 ms, 112 to 300 ms | At most double |
| A flock of 50 VMs and 300 GB moves beside the schedules, and has replayed Debian boots | 7.2 s | 120 s, for 3 TB |

In the second they flush 200 small writes a second, and each flock gets a request of its own.

| | Measured | Target |
|---|--:|--:|
| Evacuation, until the last disk is served, and all run | **65 s**, 66 s | Served in 20 s |
| Failover | 8.6 s, 29 s | Served in 10 s |
| A restart of every node | 6.9 s, 24 s | Served in 10 s |
| The lost site returns, until all is fenced | **20.1 s** | 20 s |
| Work lost with 15 s schedules | 21 s | |
| VMs on the fullest host, over the mean | 1.004 | 1.15 |
| `status`, without schedules and with them | **268 and 552 ms** | 50 ms |
| `/v1/night` | **335 and 567 ms** | 50 ms |
| A page of `job ls` | 30 and 45 ms | 50 ms |

### One large flock

This is **a quarter of a 3 TB flock:** 13 VMs of 60 GB on one base. Each replays a recorded Debian boot of about 1,700 checked reads. The targets are those of the full size.

| | The base is missing | It is held | Target |
|---|--:|--:|--:|
| Until all run | **6.9 s** | 4.9 s | 5 s |
| Until complete | 133 s | 63 s | |
| On the link | 37.8 GB | 13.8 GB | |
| The link's fill during bulk | 94% | **76%** | 90% |
| Processor seconds of all nodes, for each GB on the link | **105** | **146** | 50 |

With the base missing, the first row is of one run, and the rest of another in which no guest booted. After the held move, `verify` found all 3.8 million chunks sound in three copies.
On other machines of these sizes, 0.6.0 had the flock running sooner: after 3.7 to 4.0 s, and 2.8 to 3.3.

## The rules for sizing that followed

These rules are extrapolated: the cores from the moves of 0.6.0 on 300 storage nodes a site, and most of the memory from 0.8.0's estate. Have no more link nodes than you need, since each adds calls.

| Role | Rule | For 10 Gbit/s, 2 PB and 300 storage nodes |
|---|---|---|
| Link nodes, cores | For each Gbit/s, 3.6 in a first move and 6.2 in a repeat. Allow half as much again | 12 nodes of 8 cores |
| Link nodes, count | The same at both sites, since each has one partner at the other | |
| Link nodes, memory | They reached 1.2 GiB under 1,000 schedules | 4 GiB each |
| Link nodes, network | 4 times their share of the link, for three copies | 10 Gbit/s each is ample |
| Storage nodes, cores | For each Gbit/s, 6.5 in a first move and 11 in a repeat, over the whole site. Add the guests' I/O | 2 each |
| Storage nodes, memory | 1.5 GiB, and page cache for the index | 8 GiB or more each |
| Storage nodes, disk | Three copies of the compressed distinct data, a tenth free, and 0.5% for the index and marks. A node may sync once for each chunk and each guest's flush, so use SSDs | 10 TB each, if the data compresses 2.3 times |
| Catalog | Five voters, each with every record in memory: 0.5 GiB for 40,000 VMs | 4 cores and 4 GiB each |
| Hosts | With 4,000 VMs and a cache of 1 GiB, an agent reached 2.5 GiB | |

For the guests' I/O, allow 5 cores on the hosts, 7 on the storage nodes and 2 Gbit/s for every 10,000 small operations a second. For every GB written a second, allow 10 cores on each and 40 Gbit/s.
That is extrapolated from `bench/guest-cost.sh`, with eight disks on one machine. 0.8.0's estate, with 100 MB/s of flushed writes to thousands of disks, took far more: 5 cores on the hosts and 9 on the other nodes. Its schedules added 15 over both sites.
