# A plan's time lost its zone or its date

A tester (a model) found it.

**How it showed.** `--at 22:00+09:00` ran nine hours late, and `--at 20270131T2200` on the same day.

**Cause.** The library's parser of a time of day accepts a date and a zone, and drops them. The only guard looked for a dash.

**Fix.** `Moment::read` takes a time of day only as `HH:MM` or `HH:MM:SS`, and a date only if nothing else is in the text.

**Test.** The case of this name.

**Cost.** None.
