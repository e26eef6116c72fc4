# A hand-over sent pages that the destination held

**Found by** the tester of moves and the link (a model).

**How it showed.** A move of one block took 686 kB, past the cap, once the source had deleted the last shared snapshot.

**Cause.** The source sent every page that differed from an older basis, and nothing looked them up.

**Fix.** Beyond 32 KiB it sends their names, and the destination asks for those that it lacks. See [the decision](../maps-before-a-hand-over.md#what-testers-then-broke).

**Test.** The case of this name.

**Cost.** Such a move returns one round trip later, and each page's name crosses up to three times.
