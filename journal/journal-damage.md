# Telling a damaged journal from a torn one

## The problem

Recovery read each copy of a segment up to its first bad checksum, and took the longest. That is right for a tail that a
power cut tore. With a flushed entry spoilt in each copy, it dropped that entry and all after it, and the disk came back
older with no error.

## Two changes

**Entries are taken from any copy.** Copies hold the same bytes at the same positions, and an entry's checksum covers its
position. So recovery decodes position by position, from whichever copy is sound there. Three copies that are each damaged
in a different entry give a whole journal. This needs no change of format.

**The header says how far the file was synced.** Piecing together cannot tell whether an entry that is bad everywhere was
ever acknowledged.

| Option | Built | Outcome |
|---|---|---|
| Call it damage if a sound entry follows | no | Misses the last entry. Unsynced pages also reach the disk in any order, so a torn tail can have sound entries after it |
| Record each flush in the catalog | no | Puts the catalog on the data path |
| Write a mark, and sync it before replying | no | Two syncs for each flush |
| Write a mark after each sync, and let the next sync carry it | yes | One 16-byte write for each sync |

A killed process loses no mark, since the page cache has it. After a power cut the mark may be one sync behind, so damage to
all copies of the last sync's entries can still pass for a tear. That takes a power cut and three faults in the same entry.

The format became `FSJ2`. `FSJ1` segments open with their mark at the start, which is the old behaviour.

## Reporting

A host that cannot recover a journal records that in the catalog, and `status` says `at_risk` for as long as the disk lists
those segments. The first message named the disk by its internal id, which no command takes. It now names the flock.

## What is kept when an entry is lost in every copy

The disk was refused, and `restore` kept only the last fold: 0 of 19 sound flushed writes in the case that showed it.

| Option | Built | Outcome |
|---|---|---|
| Fold the entries before the damage | yes | A state that the disk had. Alone it loses up to 64 MiB of sound writes for one bad sector |
| Fold all sound entries into the root | no | Keeps most, but the only saved state is one that the disk never had. A database would boot on one stale block and not know |
| Make the damaged write a hole | no | Its range is in the entry's header, which may be what is damaged |
| Both of the first two, as two snapshots | **yes** | `salvaged-…` boots, and `salvaged-past-damage-…` has the rest. It costs one more snapshot, and one optional field in the disk's record |

The fence moves `folded` to the damage. My first plan left it, and replayed the journal over its own writes as the fence does for a lost chunk. But a later
attempt can find less, as after a node's removal, and a shorter replay then puts older bytes over newer ones.

The next sound entry is found by trying every position, which is safe because a checksum covers its position. A guest could plant a false entry in its own data.
That changes only its own disk, in the second snapshot. Entries of 0.8.0 that name chunks could reach other disks' data, so none is taken after damage.

## A copy without its header

A start deleted any file whose header did not parse, since a power cut leaves such files. So one flipped bit cost a whole copy.
The file now stays until no disk lists it. If the other copies do not suffice, recovery reads it raw. Only the header had the ticket, whose length varies,
so recovery tries all 34 possible header lengths, and the checksums pick the right one.

Such a copy gives entries, but has no say in where the journal ends, because its mark and its claim on the flush log are gone. So on a site of one node
a bad header still refuses the disk, and `restore` then keeps every write. Mending the header in place would save that `restore`. It lost because it writes to a disk that has just shown damage.

A damaged mark used to count as "nothing was synced", which let damage beside it pass for a torn tail. It now counts as "all was".

**Left.** Flushes that a power cut left only in the flush log are not added to a copy without a header. A sector that gives read errors in every copy
makes recovery wait, since it may read again. The runbook says how to give it up. After a catalog restore, a damaged journal still goes back to the backup's root.
