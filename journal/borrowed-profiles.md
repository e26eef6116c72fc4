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
