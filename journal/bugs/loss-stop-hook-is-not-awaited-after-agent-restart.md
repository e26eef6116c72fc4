# After an agent's restart, a plain stop under hooks fenced a guest that was shutting down

Found by a tester, a model. The guest could not write as it shut down, so a file in its cache was lost, and its QEMU stayed.

**Cause.** After the stop hook the agent waited until nobody was connected. QEMU dials a new agent only at its guest's next
request, so nobody was.

**Fix.** It also waits for any QEMU that still runs and has a ticket, up to `--timeout`. Other clients, and guests of 0.6.0, which kept no
tickets, [are awaited too](loss-slow-hooked-guest-is-fenced-after-upgrade.md).

**Test.** `cases/guests/loss-stop-hook-is-not-awaited-after-agent-restart.py`.

**Cost.** A QEMU that cannot
reconnect, and so cannot shut down, now fails the stop until `--force`.
