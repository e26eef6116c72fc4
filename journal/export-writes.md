# How an export writes its files

The real flock is 5.5 GB of data, most of it repeated between VMs. Fetching, unpacking and hashing
a chunk costs more than copying it, so the first export remembered where it wrote each chunk and used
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

## Direct writes, a row at a time

With the lanes, the profile's first entry was still the kernel clearing cache pages for data that nobody
reads back. I had ruled out `O_DIRECT` because each copy would become a read from the disk. But most repeats
are clones of one base at the same offset. So the export now takes the same span of up to 32 disks together,
fetches their distinct chunks once, and writes each span directly. It remembers nothing, and fetches a file
at another offset again. The lanes are in release 0.1.0.

| Real flock, 5 cores, one run each | Wall | Client's system time |
|---|--:|--:|
| Three lanes and `copy_file_range` | 13.5 s | 10.9 s |
| Rows, through the page cache | 15.5 s | 27.2 s |
| **Rows, direct** | 7.0 s | 2.5 s |

Later pairs were closer, 6.1 and 8.2 s against 7.7 and 9.1, so the sure gain is the CPU. The cost is that clones
no longer share extents on a file system with reflinks. Runs under 256 KiB still go through the cache, since a
direct write waits for the device.

## Huge pages, and chunks from the last rows

I had taken the disk for the limit, because `fio` wrote no faster. Then `cp` and a sync took 2.5 s where the export
took 4.7, with up to a third of the cores idle. The page cache hands the device large contiguous pages, while a direct
write from ordinary memory is a list of 4 KiB pieces, 254 to a request on this disk. `fio` had the same handicap.

| Real flock, 6 cores, in turn | Seconds |
|---|--:|
| Small pages | 5.5, 5.4 |
| The allocator's huge pages, for every process | 3.3, 2.2 |

Huge pages for everything cost idle nodes memory, so the export has 4 MiB buffers of its own. Chunks are unpacked
straight into them and written from there, with no copy.

Rows fetched 2,953 MB for 2,287 MB of distinct chunks. I expected the repeats to be far apart, but most are the same
packages a few spans away:

| Rows remembered | 0 | 4 | 8 | 16 | 64 |
|---|--:|--:|--:|--:|--:|
| MB fetched, counted from the maps | 2,953 | 2,472 | 2,382 | 2,350 | 2,294 |

The export keeps its last 16 buffers, which is about seven rows of this flock. On a quiet machine both changes
together took it from 2.5 to 1.5 s.

## The limit

Against borg, eight pairs of runs gave 2.0 to 3.3 times, with a median of 2.7. In the same rounds `cp --sparse=always`
and a sync gave 1.7 to 3.3. The export is about as fast as a plain copy to this disk.

One cost is left that a faster disk would show. The API node unpacks and hashes each chunk, and the client does so again.
A trial that left it to the client halved the site's user time, from 3.7 to 1.8 s. It is not built, because the API node's
check is also what finds a bad copy, tries another and has it repaired, so the client would need a way to ask for that.
