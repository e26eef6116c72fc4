# A copy's holes never filled from a home that had filled its own

Found by a tester (a model) of the record of requests. The home had that very snapshot whole, and nearly all of the copy stayed missing.

**Cause.** Holes found their chunks only through the first source's pages, which the home had collected.

**Fix.** A site that sends holes gathers a [stand-in](../needs.md#holes-that-are-passed-on) for them, from which the other site fills by offset.

**Test.** `cases/homes/promise-standbys-holes-never-fill-from-home-that-has-filled.py`, and `crates/tree/tests/holes.rs`.

**Cost.** The sender fetches all that the origin names, even what its own guests have overwritten, while the other site has holes.
