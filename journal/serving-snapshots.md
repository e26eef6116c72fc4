# Serving a snapshot in place

## The problem

A model that played an operator needed an export of 337 MB to get eleven bytes back. Backup programs had no way to ask what had changed.

## Where the server runs

| Option | Verdict |
|---|---|
| A read-only clone on a host | Not built. Its socket is on the host, which a customer cannot reach, and it takes a quota and a placement |
| NBD over TLS at the link nodes | Not built. It is a second door, with its own credentials and audit, and the client could check no hash |
| **On the caller's machine, over an export** | Chosen. The export already has the role, the audit entry, the pin and the grants, and goes on when a node dies. The site needed no change |

## Grants

An export gives leave to read a chunk along with the page that names it. Remembering every grant would take 48 bytes a chunk, which is gigabytes for a large disk.
So each read walks down from the root, through a bounded cache of pages, and takes its grants from the pages that it has passed. That walk is a `ChunkSource`, so the code that guests read through does the rest, patches included.

## Changed blocks

Comparing only the leaves' hashes marks 4 MiB for each write: 1,000 writes of 4 KiB in 400 MiB would have marked nearly all of it. So the leaves that differ are read, and each block's chunk and place in it are compared. That marked 1,000 blocks.
Runs on a disk of 100 MiB marked up to 1,038. Comparing the bytes too would drop those few, at the cost of reading both versions.

A patch that only one snapshot has makes suspects of all the spans that it reaches over. A test holds the result to a plain comparison of the bytes.

## Figures

[The measurements](parts-0.6.0.md#following-and-serving) has them. `nbdcopy` of a whole disk took from 0.9 to 1.4 times as long as `export`, so there is no read-ahead.
