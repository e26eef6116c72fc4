# A plan takes a zone that it cannot read for UTC

**Found by** a tester, a model, once on 0.8.0. Another model repeated it. With `TZ=CET-1CEST`, `plan run --at 06:12` succeeded, and was to begin at 07:12 in that zone.

**Cause.** The zone has summer time and no dates for it. The C library supplies some, but `jiff` refuses it, and `TimeZone::system` then gives UTC without a word.

**Fix.** A time of day is refused if `TZ` is set and cannot be read, with a message that names it. A machine that names no zone is in UTC, as before, and other forms of a time need no zone.

**Cost.** Such a `TZ` must become a name such as `Europe/Berlin`, or the time must carry its offset.

**Test.** The case of this name. Its control, which gives the dates, passes.
