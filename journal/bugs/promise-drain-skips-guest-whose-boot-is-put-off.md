# A drain passed over a guest whose boot was put off

**Open.** Found by a tester, a model, in [the fix that puts a boot off](hang-bios-guest-never-boots-after-short-link-cut.md). The job was `done`, and the guest then booted on the draining host.

**Cause.** A guest that was starting and had an error counted as having failed to boot.

**Tried, and kept.** That error no longer counts, so the job now fails and says that the guest is not running. Another drain moves it once it runs.

**Not taken.** Waiting for the boot, which would hold the flock's lock for as long as the link is cut.

**Test.** The case of this name, which is expected to fail.
