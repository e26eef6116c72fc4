# A rehearsal's report replaces a pipe or a link

**Found by** a tester (a model). The command succeeded, and what the path led to got nothing.

**Cause.** A draft was renamed over the path, whatever that was. `site backup` had been cured of this alone.

**Fix.** Both write through `node::OutFile`.

**Test.** The case of this name.
