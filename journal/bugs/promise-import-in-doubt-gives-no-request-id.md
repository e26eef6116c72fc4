# An import that was in doubt gave no request id

Found by the tester `clients`, a model. The site became unreachable between an import's commit and its reply. The error
did not say that it might have acted, and running it again made a second snapshot.

**Cause.** The commit was sent as a request with no id, and the id that had begun the import was thrown away.

**Fix.** An import keeps that id, and a commit that gets no answer reports it. `disk add` and `vm add` take the same
path.

**Test.** The case of this name.

**Cost.** None.
