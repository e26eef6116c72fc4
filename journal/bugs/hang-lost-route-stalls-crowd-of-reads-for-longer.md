# A lost route stalled a crowd of reads for longer

Found by a tester, a model. With one of two link nodes cut from the source, 24 readers stalled for 28 to 30 s, against 19 to 21 s before, at a load of about 200.

**Cause, by the code.** [A change](flaky-reads-flood-a-link-that-heals.md) made waiting reads probe the other site before they failed, and hosts pass over a node only on its failure.

**Fix.** That change was undone. **Test.** None is kept, since no time is promised and the tester's limit only told the two builds apart.

<!-- area: guests -->
