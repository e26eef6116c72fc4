# Old news of a far site's promotion fences a restored flock that was promoted back

**Cause.** The restored site trusted none of its own promotions, unless a paired site said that it had given way to one as the home.

**Fix.** Every site that may have the flock says whether it does, so the latest term can decide. See [the census](../census.md).

**Test.** The case of this name. Its sites are now all paired, and the far one moves the flock on, which fails on 0.7.0 in the same way.
