# A restored site takes a flock that a lost site passed on

**Cause.** The manual asks that sites which share a flock be paired, but no move checks that. Once the site between is lost, nothing that the restored one can reach knows of the home.

**Open.** See [what is left](../remembering-pairings.md#what-is-left).

**Test.** The case of this name.
