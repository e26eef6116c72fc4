# A plan takes a zone that it cannot read for UTC

**Open.** A tester, a model, saw it once on 0.8.0, and another model repeated it. With `TZ=CET-1CEST`, `plan run --at 06:12` succeeded, and was to begin at 07:12 in that zone.

**Cause.** The zone has summer time and no dates for it. The C library supplies some, but `jiff` refuses it, and `TimeZone::system` then gives UTC without a word.

**Way out.** Name the zone as `Europe/Berlin`, or give the time with its offset.

**Test.** The case of this name. Its control, which gives the dates, passes.
