# A look at its disk let `stop` fence a guest that was shutting down

Left open by [an earlier fix](loss-slow-hooked-guest-is-fenced-after-upgrade.md), and reproduced by a model. After an agent's restart, another client read one
block. A plain `stop` then fenced a guest that needed 24 s to shut down, before its last write: after 18 s if it was no QEMU, and at once if it had been launched on 0.6.0.

**Cause.** Any client that had come and gone was taken for the guest.

**Fix.** A client that only reads is no sign of the guest. A hypervisor that is known to run is awaited, QEMU or not. A client of
0.6.0 gets a ticket, which outlasts further restarts. See [the design](../absent-guests.md).

**Test.** `cases/guests/loss-stop-fences-absent-guest-after-a-probe.py`, `cases/guests/loss-stop-fences-upgraded-guest-after-a-probe.py` and
`cases/guests/loss-stop-fences-upgraded-qemu-after-a-probe.py`.

**Cost.** One pass over `/proc` for each launch that is inherited from 0.6.0. If a guest behind a relay dials again, only reads, and ends
before the `stop`, that `stop` fails.
