# A bad sector in a folded part locked a journal

**Found by** the tester of guests' disks and storage (a model).

**How it showed.** After a restart the disk was never served, and the error advised deleting the sound segment.

**Cause.** A start read each part whole, and gave the segment up at any error. It also dropped the sound entries after a damaged one.

**Fix.** Parts are read around bad sectors, and each sound stretch counts. A part or a folder that does not read at all is like one that a power cut took, since nothing flushed is only there. Errors name the part.

**Test.** The case of this name, and `damage_to_a_folded_entry_of_a_part_costs_no_later_one`.
