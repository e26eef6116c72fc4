# A second client can pass for a guest whose hypervisor is not known

Found by a model while it fixed [the same loss after a read](loss-stop-fences-absent-guest-after-a-probe.md). After an agent's restart, another
client writes to the disk of a guest that has yet to dial. A plain `stop` then fences that guest after 18 s, or at once if it is from 0.6.0, and what it
had not yet written is lost. By the code, a client that flushes, or is connected as the stop hook begins does the same.

It takes a hypervisor whose process the agent does not know: one behind a relay, or one that is no QEMU and is from 0.6.0, first dialled after its start hook had ended, or was not the only client at the restart.

**Cause.** The agent sees just the same when the guest itself dials through a new relay, writes and powers off.

**Fix.** The agent no longer guesses which client is the hypervisor, and asks the status hook, which the case now has. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/loss-second-client-passes-for-unknown-hypervisor.py`.
