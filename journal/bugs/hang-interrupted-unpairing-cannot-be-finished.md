# An interrupted unpairing could not be finished

**Found by** a tester (a model) of the operator's tools.

**How it showed.** East's link node died just after west had ended the pairing. Every repeat said that west was unreachable, and advised `--force`.

**Cause.** Only west stored that it had agreed. A repeat began by asking west, which no longer takes east's calls.

**Fix.** East stores west's agreement before the last call. A repeat that cannot reach west then ends its own half.

**Option that lost, unbuilt.** If east finished by itself after 10 s, as west does, that could overtake a slow command that is still running.

**Test.** The case of this name.

**What is left.** A node that dies between west's agreement and the storing of it, and is away for over 10 s, still needs the two paired and unpaired again.
