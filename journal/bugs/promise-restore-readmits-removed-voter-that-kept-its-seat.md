# A restore lets in a removed voter that had kept its seat

**Open.** A model wrote the case, from a tester's note.

**Cause.** A removed voter's key is revoked only once it has lost its seat. The removal is confirmed without that, so no node remembers it if every log is lost meanwhile.

**Failed attempt.** Having the nodes remember its key for a restore means that it must not join again under that key, and a new key [stopped the catalog](hang-join-of-removed-voter-stops-the-catalog.md). Taking that memory back at a join was not tried.

**Effect.** The node is a member again, and must be removed again.

**Test.** The case of this name. Its control passes.
