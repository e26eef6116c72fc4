# A partner could replace a whole snapshot

**Found** by reading, while locks were being designed.

**Cause.** A copy of a snapshot that its destination lists already is walked all the same, which mends damage. Its commit then stored whatever description had come with the id, unless that had more holes. It also took the snapshot off the list of damage, even where it had kept the damaged contents, and did so by the name that the partner gave.

**Fix.** `transfer/listing.rs` alone lists what has arrived. Where the roots differ from those held, `tree::likeness` compares the bytes of the spans that the two map differently. The round takes the snapshot's place only if it has every byte that is held. If it merely has other holes the held one stays, and otherwise the job fails. Equal roots cost one more read in the commit.

**Rejected, unbuilt.** Refusing other roots unseen: a filled map has its patches folded in, so honest sites hold one snapshot under different roots. Always keeping what is held: the job would report `done` for contents that were dropped.

**Left.** What belongs in a hole is taken on the partner's word, as all of a first copy is. A snapshot that has another shape here, and lacks chunks in just those spans, is mended only by [a copy of a shape that it once had](promise-copy-does-not-mend-reshaped-snapshot.md).

**Tests.** `a_partner_changes_no_…` and `a_damaged_snapshot_is_mended_…` in `answer_tests.rs`, and `likeness_follows_the_bytes_and_not_the_shape`.

<!-- area: homes -->
