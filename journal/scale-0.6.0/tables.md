# The figures of 0.6.0 at scale

## The machines

| Virtual machines | Full size: 673 machines, 1,000 nodes | A quarter: 174 machines |
|---|--:|--:|
| Storage nodes a site: 1 core and 4 GiB | 300 | 75 |
| Link nodes a site: 4 cores. Five are also voters | 32 | 8 |
| Hosts at east, the source | 328, on the storage machines | 4, of 4 cores |
| Hosts at west | 8, of 8 cores | 4, of 4 cores |
| The link, with a round trip of 80 ms | 10 Gbit/s | 2.5 Gbit/s |
| The flock, in VMs of 60 GB | 50, on three bases | 13, on one |
| A Debian boot from local files, median and worst | 1.2 and 1.6 s | 0.8 and 0.9 s |

Traffic goes through tunnels on the machines' own cores, in **packets of up to 60,000 bytes**, which spares the kernel work that an ordinary network would cause. Processors differ between machines by up to a factor of two.
At full size one TCP connection carries 32 MB/s over the link, and a packet every 12 s keeps the tunnels open. Guests are emulated.

A boot is about 1,700 dependent reads, each of which is checked. From local files the synthetic one takes 2.0 s at the median and 6.2 at worst.
Before each first move every node was restarted with an empty page cache, and the link carried a small copy. Before a repeat move west's nodes were restarted in the same way, except for the warm move at a quarter size.

## Figures

Times are from the request, and each is one run.

### A quarter of the size

| Case | Step | 0.6.0 | Target |
|---|---|--:|--:|
| Running, Debian boots, bases missing, s | `move debian100` | 3.7, 3.8, 4.0 | 6.9 |
| The same, bases held | | 2.8, 3.1, 3.3 | 3.9 |
| The first VM starts, in those six runs, s | | 0.9 to 1.2 | |
| Complete, bases missing and held, s | | 127 to 130, 73 to 74 | |
| Fill over the whole bulk, bases missing, 38 GB | | 96 to 98% | 90% |
| The same, bases held, 22 GB | | 96 to 97% | 90% |
| Processor seconds of all nodes, bases missing | | **4,330 to 4,380** | 1,250 |
| Repeat move, 3% changed, 100 writes a second to each disk: running, s | `repeat debian100` | 2.4 | 3.9 |
| Its 7.3 GB complete, s | | **32** | 27 |
| The same kept warm every 15 s: running, s | `repeat debian100 15` | 1.4 | 2.4 |
| Five moves of 20 VMs beside 250 clones: running, s | `storm` | 15.0, **16.6** | 15 |
| The same, with a storage node of each site killed after about 6 s | | 13.6 | 2 more |
| The same, with one paused | | 14.7 | 2 more |

Misses are in bold. On the same machines, release 0.5.0 ran the first case after 6.6 s. In the storm the hosts' processors are the limit.

After the warm move, `verify` checked all 5.0 million chunks in three copies in 29 s, and none was missing or damaged. The two repeat moves kept all 100,427 acknowledged writes. One chunk crossed twice in these runs.

### Full size

These runs used an earlier build of 0.6.0, which started VMs a second later, ignored hosts' speed and paused live guests for longer. At a quarter size its first moves ran as soon as the release's, so **do not expect the figures above at full size.**

**One of west's hosts lost two thirds of its processor time to other tenants,** and often finished last. Where it did, the time of the other seven is in brackets.

| Case | Step | 0.6.0 | Release 0.5.0 | Target |
|---|---|--:|--:|--:|
| Running, Debian boots, bases missing, s | `move debian100` | 6.3, 8.1 (6.4), 14.7 ‡ | 9.2 | 7.6 |
| The same, bases held | | 8.5 (5.4), 8.9 (6.3) | | 4.6 |
| Running, synthetic boots, bases missing, s | `move synthetic100` | 22.7 (16.2) | 18.0 † | 12.7 |
| The same, bases held | | 18.3 (14.2) | 14.2 † | 12.1 |
| Complete, bases missing and held, s | | 105, 60 | 130 †, 76 † | |
| Fill over the whole bulk, bases missing, 120 GB | | 98% | 80% † | 90% |
| The same, bases held, 50 GB | | 70% | 63% † | 90% |
| Processor seconds of all nodes, bases missing | | 15,650 | 17,000 † | 5,000 |
| Repeat move, 3% changed, 100 writes a second to each disk: running, s | `repeat debian100` | 8.1 (6.0) | | 4.6 |
| Its 30 GB complete, s | | 39 | | 27 |
| The same kept warm every 15 s: running, s | `repeat debian100 15` | 7.7 (3.2), 14 ‡ | | 3.1 |
| Twenty moves of 20 VMs beside 400 clones: running, s | `storm` | 41 (18) | 24 †, beside 1,000 | 15, beside 1,000 |
| The same, with a storage node of each site killed after 6 s | | 20 | | 2 more |
| The same, with one paused | | 33 (18) | | 2 more |
| 160 small real guests in ten flocks, moved live beside a full link: pauses, s | `live 10 debian100` | 0.86 to 1.93 | | 1 |

† On other machines of the same sizes, with storage nodes' page caches left warm, and partly on an experimental build.

‡ The source's guests were busy: booting, which the move had to wait for, or writing as fast as their hosts could.

**The synthetic boots and the calm and paused storms are worse than that release's figures,** although the storms had fewer clones. Without the slow host they are no worse. Only the first row compares the releases on the same machines.

After the warm move, `verify` checked all 18.8 million chunks in three copies in 38 s, and none was missing or damaged. The two repeat moves kept all 361,048 acknowledged writes. No chunk crossed twice in the moves that were timed to their end.

## Guests' I/O

```sh
TMPDIR=/dev/shm bench/guest-cost.sh target/release/flockshift
```

Eight disks did 200 small or 5 to 20 large operations a second each, on six storage nodes in one busy 32-core VM. A write includes storing it as chunks. Reads that the host's cache answers cost the site nothing.

| Each operation, one run | Host, µs | All storage nodes, µs | Host's network, KiB |
|---|--:|--:|--:|
| 4 KiB random read, not cached | 290 | 240 | 22 |
| 4 KiB random write | 480 | 370 | 20 |
| The same with a flush | 460 | 640 | 20 |
| 1 MiB sequential read | 3,700 | 3,900 | 980 |
| 1 MiB sequential write | 9,200 | 9,700 | 4,700 |

So for every 10,000 small operations a second, allow 5 cores on the hosts, 7 on the storage nodes and 2 Gbit/s. For every GB written a second, allow 10 cores on each and 40 Gbit/s.
A thousand guests that each do 100 operations and write 1 MB a second thus need 60 cores on the hosts and 80 over the storage nodes.
