# A guest that was off booted on a revoked network

Found by the tester "access", a model. A guest powered itself off, its network was revoked, and `launch` connected it
again.

**Cause.** A VM that is off keeps its assignment, which names the bridges of its first launch. Only new assignments were
checked.

**Fix.** The agent reads the grants before every boot, so the rule also holds after a host's reboot or a failed `stop`.
`launch` assigns a VM that is off afresh if its bridges have changed, and is refused if it has lost a network.

**Test.** `cases/tenants/leak-launch-reconnects-revoked-network.py`.

**Cost.** One catalog read for each boot of a guest with cards, outside project `default`. Such a guest stays off after
its host's reboot, until `launch`, if its network has been given another bridge.
