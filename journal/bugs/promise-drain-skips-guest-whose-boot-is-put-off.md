# A drain passed over a guest whose boot was put off

Found by a tester, a model, in [the fix that puts a boot off](hang-bios-guest-never-boots-after-short-link-cut.md). The job was `done`, and the guest then booted on the draining host.

**Cause.** A guest that was starting and had an error counted as having failed to boot.

**Fix.** That error no longer counts.

**Test.** The case of this name.

**Cost.** None.
