# A restart made nodes vouch for a chunk that they could not read

Found by the model that fixed [the same loss without a restart](loss-gc-reseals-over-unreadable-chunk.md). An import that was meant to mend the snapshot was acknowledged, and could not be exported.

**Cause.** Copies that gave an I/O error were set aside only in memory.

**Fix.** The store lists them in the file `unreadable`. A start sets them aside again, tries them, and reports the rest for repair.

**Test.** The case of this name.

**Cost.** A new file, which is [synced at once](loss-power-cut-forgets-unreadable-chunk.md). A disk that cannot write it still forgets a copy until it is read or scrubbed. A start can take three failing reads longer.
