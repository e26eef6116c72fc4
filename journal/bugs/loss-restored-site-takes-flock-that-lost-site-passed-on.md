# A restored site takes a flock that a lost site passed on

**Cause.** The manual asks that sites which share a flock be paired, but no move checks that. Once the site between is lost, nothing that the restored one can reach knows of the home.

**Fix.** A restored site takes no flock by itself once it has given up a site that had to answer. See [the options](../remembering-pairings.md#a-lost-site-may-have-passed-the-flock-on).

**Test.** The case of this name.
