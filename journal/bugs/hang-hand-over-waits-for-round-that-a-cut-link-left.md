# A hand-over waited for a round that a cut link had left

**Found by** the tester of moves and the link (a model).

**How it showed.** The guest had restarted at the source. At the deadline the source gave the flock away, and neither site served it.

**Cause.** The destination took no newer round until the earlier snapshot was whole, since a clone might depend on that.

**Fix.** A hand-over replaces the unfinished round. If something does depend on it, the destination refuses, and the guests start again at the source.

**Test.** The case of this name.
