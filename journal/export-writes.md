# How an export writes its files

The real flock is 5.5 GB of data, most of it repeated between VMs. Fetching, unpacking and hashing
a chunk costs more than copying it, so the export remembers where it wrote each chunk and uses
`copy_file_range` from there. A cache of the bytes would have needed gigabytes for the same reach.

That argued for one file at a time, so that each finds its siblings' chunks already written
([one-file-at-a-time.patch](export-writes/one-file-at-a-time.patch)). Its profile showed 15% of the
client's CPU spinning on the inode's lock and 30% clearing new cache pages. ext4 takes one buffered
write to a file at a time, so the export ran at the speed of one core.

The alternative writes up to three files at once, from different ends of the flock, with a sleeping
lock for each. It fetches some of the shared base more than once.

| Real flock, 8 cores, alternating runs | Wall | Client's system time |
|---|--:|--:|
| One file at a time | 9.9, 8.5, 8.6 s | 21.6, 16.6, 12.3 s |
| Three lanes | 4.2, 5.6, 8.1 s | 5.3, 6.7, 7.6 s |

On four cores one pair of runs went the other way (11.8 and 14.7 s), within the noise of a shared
disk. I kept the lanes, at one for every two cores.

The target of three times the fastest peer is missed. Only the best runs reach it against restic
and casync, and the gain over borg is 1.3 at the median
on eight cores. The shared disk took direct writes at 900 MB/s when measured, at which syncing
5.5 GB takes 6 s whatever the client does. `O_DIRECT` would avoid clearing pages, but would turn
each copy into a read from the disk and give up reflinks, so I did not build it.
