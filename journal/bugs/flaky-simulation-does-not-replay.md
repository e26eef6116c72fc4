# The simulation of hand-overs did not always replay

Found by a developer, a model. Eight runs of one seed left three different traces.

**Cause.** The search for like disks read pages in the order of a `foldhash` map, which is seeded from addresses. With address randomisation off, all 14 runs agreed.

**Wrong guesses.** The temporary folder's name, the machine's free space and the lengths of signatures.

**Fix.** The map is ordered. All 16 runs then agreed.

**Test.** `hand_over` in `crates/simulation`. **Cost.** Not measured.

<!-- area: disks -->
