# A VM ran before a guest that it comes after

Found by a tester, a model, in [the fix that puts a boot off](hang-bios-guest-never-boots-after-short-link-cut.md).

**Cause.** The host answered for such a guest as if it had started.

**Fix.** A launch starts no wave while a guest of the one before is put off.

**Test.** The case of this name.

**Cost.** That launch waits for the link.
