# After an agent's restart, a plain stop under hooks fenced a guest that was shutting down

Found by a tester, a model. The guest could not write as it shut down, so a file in its cache was lost, and its QEMU stayed.

**Cause.** After the stop hook the agent waited until nobody was connected. QEMU dials a new agent only at its guest's next
request, so nobody was.

**Fix.** It also waits for any QEMU that still runs and has a ticket, up to `--timeout`. Any other client that an agent hung up on
gets 18 s to come back, as does a guest of 0.6.0, which kept no tickets.

**Test.** `cases/loss-stop-hook-is-not-awaited-after-agent-restart.py`.

**Cost.** A stop takes those 18 s, or half of its timeout, if such a client went while no agent was there. A QEMU that cannot
reconnect, and so cannot shut down, now fails the stop until `--force`.
