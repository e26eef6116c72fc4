# A lone voter that was knowingly started on an old disk never served

Found by a tester, a model, in [the fix for returning voters](loss-returning-catalog-node-confirms-before-it-hears.md), which caused it. No release has it.

**Cause.** A voter that had asked the other nodes served only if none had named a later leader. They named its own former self.

**Fix.** Only a term that is far enough ahead to be a restore's holds it back.

**Test.** The case of this name.

**Cost.** None.
