# A direct client that dials again and leaves cleanly must allow a plain `stop`

It keeps the doubt about relays from spreading to clients that are none.

**Cause and fix.** This is a further case for [the entry that has both](loss-probe-through-relay-passes-for-the-guest.md).

**Test.** [The case of this name](../../cases/guests/promise-stop-fails-for-direct-client-that-came-back.py).
