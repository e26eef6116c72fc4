# An hour at a fortieth of the load

## The question

Do memory, descriptors, catalog records and stored bytes level off under steady writes, collection and faults?

## The run

It was one run of a release build of b4e91bae, with both sites on one machine and in memory. 25 flocks of 864 VMs wrote 79 GB in 59 minutes.

```text
R="kill wait pause wait host wait cut wait"
flockshift bench estate --size 1/40 --working-set 2MiB --base 64MiB --seed 404 protect $R $R $R $R $R $R failover check
```

So the leader was killed, a link node paused, a host killed and the link cut, six times each. A loop ran `gc` at both sites with a rest of 30 s, and its 90 cycles freed 120 GB.
**The schedules kept only their last two snapshots and two minutes.** The default's hour of minutes would not have fitted in the 30 GB that the run had, and could not have levelled off within it.
[`sample.py`](an-hour-of-load/sample.py) took [the samples](an-hour-of-load/samples.jsonl), and [the report](an-hour-of-load/report.txt) has each step.

| Medians, by the minute in which ten end | 10 | 20 | 30 | 40 | 50 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| The home's hosts, MB | 2,983 | 2,886 | 2,925 | 2,854 | 2,894 | 2,917 |
| Its other nodes, MB | 1,391 | 1,562 | 1,540 | 1,498 | 1,575 | 1,603 |
| The standby's nodes, MB | 872 | 1,069 | 1,075 | 1,113 | 1,111 | 1,157 |
| Descriptors: the home's hosts | 2,794 | 2,792 | 2,792 | 2,792 | 2,791 | 2,791 |
| Its other nodes | 3,410 | 3,416 | 3,398 | 3,431 | 3,453 | 3,446 |
| The standby's nodes | 790 | 814 | 822 | 834 | 834 | 798 |
| Stored GB: the home | 8.0 | 8.7 | 8.7 | 10.2 | 14.1 | 10.4 |
| The standby | 4.8 | 5.7 | 5.3 | 6.5 | 4.8 | 5.6 |
| Catalog records: the home | 7,084 | 8,950 | 10,879 | 12,138 | 12,019 | 11,777 |
| The standby | 2,740 | 4,907 | 7,089 | 8,511 | 9,043 | **9,814** |

## What it showed

- Descriptors are level, and stored bytes swing with no lasting growth. Memory is level on the hosts, and rose by 3% and 8% on the other nodes after the twentieth minute.
- **The standby's records had not levelled off.** They are probably its ended copies, which it lists for about an hour, or until there are 5,000. Only a longer run would show that they stop. The home's stopped after 40 minutes.
- The closing failover lost 4.4 s of the urgent flocks' work and 19.7 s of the others'. `check` then read 65 GB, and found no wrong byte.
- **Four guests lost their disks during that failover,** with no fault at that site, and booted again with nothing lost. The logs were gone before anyone looked. The sites' shared 30 GB had been four fifths full or more, so it may have been room.

**Its times say nothing about the product.** Builds and other clusters kept the load at 200 to 400 for most of the hour, and guests skipped 11% of their writes.

**But starved nodes nearly stopped copying.** In the minutes when guests woke over 0.1 s late, 10 to 34 MB crossed, where about 590 were due. The oldest copy reached 29 minutes, and was 22 s old within five minutes of the machine's calming.
The link's pacing probably takes a late process for a queue, and the emulated link was starved too. That was not traced. It also means that the standby did less than a full hour's work.
