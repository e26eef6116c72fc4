# `site unpair` succeeded alone on an old agreement

**How it showed.** East died in an unpairing, and west called it off for a promotion. Later, with west down, east's `site unpair` succeeded, and west stayed paired.

**Cause.** East relied on an agreement that west could take back.

**Fix.** [The agreement is final](../final-unpairing.md).

**Test.** The case of this name.
