# A failed `stop` left a hooked guest off while a reader had its disk open

Found by a tester, a model, with no fault. The guest obeyed, `stop` failed for the reader, and the guest booted only once the reader had left. 0.6.0 has it too.

**Cause.** Any client counted as the guest, even after the recorded hypervisor had ended.

**Failed attempt.** After a failed shut-down, the start hook was repeated while only such clients were left. The case passed, but that could
[boot a guest under a tool that was writing](loss-failed-stop-boots-guest-under-a-writing-tool.md), or [once too often](wrong-guest-revived-beside-a-reader-cannot-power-off.md). It was undone.

**Fix.** The agent no longer guesses which client is the hypervisor, and asks the status hook, which the case now has. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/promise-failed-stop-leaves-guest-off-beside-a-reader.py`.
