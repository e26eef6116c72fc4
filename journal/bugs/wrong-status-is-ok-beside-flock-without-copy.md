# `status` was `ok` beside a flock with no copy

A forgotten flock raised nothing, and a first copy had two intervals before it counted as late.

**Cause.** `status` looked only at schedules.

**Fix.** It names both kinds in `unprotected_flocks`, at the home and at its partners. See [accounting for every flock](../every-flock.md).

**Test.** The case of this name.
