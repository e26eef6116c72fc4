# Borrowing a boot profile

## The problem

A flock that is imported and moved without ever booting has no profile, and its first boot at the
far site is then a chain of faults. Other disks at the site have booted much the same files, but at
other offsets.

## Finding a donor

A site has thousands of disks, and resolving each one's profile to chunks for every import would
cost more than the import. So a disk's record keeps the 16 lowest fingerprints of its boot set. One
scan of the new disk's leaves counts how many of each sample it holds, which estimates how much of
that boot set it holds. Only the best three donors are resolved.

## Carrying the profile over

`journal/disk-studies/borrow_coverage.rs` runs the shipped code on real images and recorded boots.
The borrower is a Debian web server whose boot touches 3,145 chunks. Coverage is the share of the
bytes that it reads which lie in a chunk that the profile fetches.

| Donor | By offset | Borrowed | Chunks fetched: by offset, borrowed |
|---|--:|--:|--:|
| A web server with the same packages, installed in the opposite order | 73.5% | 96.4% | 3,013, 3,089 |
| A database server on the same base | 58.1% | 60.3% | 2,137, 2,161 |

A read whose chunk the borrower lacks is usually metadata, which differs in content but not in
place. For those the best donor's offset is kept, both as it is and moved by as much as the last
read that did match. That part was not measured apart from the rest.

An unlike donor gives only the base's share of the boot, whichever way it is used. A site where
nothing has booted gives nothing, and the launch rests on reading around faults.

## At full size

On 300 storage nodes, committing the import of 50 disks of 60 GB took 70 s once other disks had
booted. Each disk was scanned twice, once to rank donors and once to place their chunks, in windows
of 256 leaves. Each window walked down from the top, so a disk made 330 reads in turn, and each of
them could wait 33 ms for company. Every disk also resolved its donors anew.

Now a scan keeps the 8-byte prefixes of each leaf's chunks, in a cache of 128 MiB that all the
import's disks share. The second scan runs on those, and reads again only the leaves that hold a
wanted chunk. Windows have 1,536 leaves, and eight run at once, each as a task of its own. One scan
with no cache would have had to resolve every donor before ranking them.

`cargo test --release -p flockshift-disk --lib full_size -- --ignored --nocapture` builds those maps
with no data. It ran on eight cores of a busy AMD EPYC VM, with the storage nodes in the same process
and their files in memory. Cells are the range of three runs. Both versions made the same profiles,
byte for byte.

| Storage nodes | Wait for company | Before | After |
|--:|--:|--:|--:|
| 60 | 6.6 ms | 21.3 to 24.9 s | 6.7 to 7.4 s |
| 60 | 33 ms, patched to be that of 300 nodes | 30.5 to 33.0 s | 6.6 to 7.2 s |
| 100 | 11 ms | 28.6 to 31.9 s | 7.0 to 10.2 s (nine runs) |

So the wait was only part of the cause, and it no longer counts. The 70 s was not reproduced: 300
nodes need more than the 20,000 open files that the process had, and 100 come close to that.

What is left is reading 700,000 leaves once, since in this flock nearly every leaf of a clone has a
chunk of its own. With one chunk in 10,000 changed (`OWN_ONE_IN=10000`), clones share most leaves of
their base, and it takes 3.2 to 3.5 s. Skipping the parts of a disk that look like its donor's would
read less, but could miss chunks, and was not tried.

## Inferring a basis

The search for a disk's base, in `crates/link/src/survey`, had the same fault: each new disk read
and decoded each candidate's sampled leaves, eight candidates at a time. Now all disks prefer the
same places, one table says which disks have each sampled chunk, and the candidates' maps are read
together, a level at a time. The source is asked which candidates it holds while the disks' branches
are fetched. The score is the same, but the sampled places have moved, so a near tie may go the other way.

In release 0.5.0, `cargo test --release -p flockshift-link --lib full_size -- --ignored --nocapture` compares 50 disks
with 128 candidates, on 24 storage nodes and over a round trip of 80 ms. In every run all 50 found
their base. CPU is that of the calling thread, which includes its calls to storage nodes.

| | Before: time, CPU | After: time, CPU |
|---|--:|--:|
| First search | 6 to 7 s, 5 to 6 s | 0.51 to 0.60 s, 0.17 to 0.24 s |
| Again, with the sample in the site | 5 to 6 s, 5 to 6 s | 0.21 to 0.27 s, 0.12 to 0.17 s |

The aim was a few tens of milliseconds. The comparison itself is about that, and the rest is reading
some 5,000 pages. Dropping candidates after a few leaves would read fewer, but could change a choice.
