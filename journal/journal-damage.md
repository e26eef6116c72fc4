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
