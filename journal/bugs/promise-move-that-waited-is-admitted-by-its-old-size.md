# A move that had waited was admitted by its old size

A tester (a model) found it.

**How it showed.** A guest wrote 96 MiB while its move waited for a site of 64 MiB, which then took the flock.

**Cause.** Room was reserved once, for the first round, however old that was.

**Fix.** A move that was held up for over a second offers the flock afresh before it stops the guests, and the destination admits it again.

**Test.** The case of this name.

**Cost.** One more cut and round trip, up to three times. What guests write while their boot set crosses is still not counted.
