# Files that are away

## The problem

Testers lost data in five ways with one slip: a folder was moved, swapped for a copy or missing at a start. There were two mistakes behind them.
A node confirmed writes into files that its next start would not read, and it took what was missing for deleted.
There had been three partial guards. Two looked at the count of links, which a moved folder keeps, and the third did not cover the flush log.

## One guard

| Option | Outcome |
|---|---|
| Look every 2 s, in the health check | The store did that. It leaves 2 s of confirmations, and clients still count the yes of a node that is down |
| Watch the folders with inotify | Not built. Events come after the confirmation, and none comes for a mount |
| Check the data folder alone | It misses one file that is replaced, as rsync does it |
| **After each write, compare the file's identity with that at its path** | Chosen. The path passes through every folder above, so one call covers them all |

The identity is the device, the inode and its time of birth. A crowded node keeps no descriptors, and ext4 gives a deleted inode's number to the next file.
Any failure to look counts as a failure to confirm. It does not see a file that is overwritten in place.

What follows differs, since each owner has something else to save from. A journal closes the segment, and the host or the janitor makes another from the open files.
The catalog has all in memory, and writes a deleted file again. At first it did so for a moved one too, and [made a new data folder](bugs/wrong-node-makes-an-empty-data-folder-in-place-of-one-that-is-away.md). The store has neither, so it stops until its folder is back.

A check is one `statx`. By itself on ext4, at a load of 130, its median was 3.8 µs beside 247 µs for the `fdatasync` before it. A small flush makes three with its append, so it costs about 5% of one sync.
I did not time whole flushes before and after.

## A pack that returns

A missing pack's chunks must leave the index, or nothing repairs them. After that the pack looks like one that collection has emptied.

| Option | Outcome |
|---|---|
| Note it as a gap, like a stretch that gives read errors | Lost on paper. While a gap is open the site proves no chunk absent, and deleting the pack is the manual's way to end one. A deleted pack would block every salvage |
| Read every dead pack before deleting it | It cannot tell a returned chunk from a collected one |
| Leave a file that names each missing pack | It misses the newest pack, which no start knows of, and packs from another store |
| **List the packs in each checkpoint, and read any other before deleting it** | Chosen |

No chunk is dropped until a checkpoint without its pack is durable. Otherwise a restart would take the pack for known, and replay the drops.

A returned pack is copied rather than renamed into the log. Its deletions are out of turn: a start without it has said that such a chunk is here, and a writer has relied on that.
For the same reason a start that finds a hole in the numbers makes a checkpoint at once. If two packs after the checkpoint have one number, all later ones are copied.

A tester then found two more ways. A short copy of a pack keeps its name, so the list has lengths too. And another store's packs can have any number, so half of a salt now follows from a key of the store's.
A field in the pack's first record would also do, but it can be damaged, and a name cannot. A pack whose damaged bytes are mended in place is still not noticed.

## A segment that is away

Nearly every flush log has records of segments that have no file, since folds delete them. Only the catalog can tell those from one that is away, so the log stays until the janitor has asked.
My first plan was also to refuse every start that has a `store` and no `journal`. But a node with an empty disk must catch up by itself, and two tests say so. It now refuses only if a flush log shows that the folder was in use.
