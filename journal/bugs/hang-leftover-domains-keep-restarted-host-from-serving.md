# Leftover domains kept a restarted host from serving

**Found by** a tester (a model) of clients and connectors.

**How it showed.** A guest waited 36 s for its disks, while the agent destroyed three held-up QEMUs of another flock.

**Cause.** `Agent::recover` killed each leftover in turn before it took on any launch.

**Fix.** Leftovers are cleared in the background, all at once. They cannot reach a later launch's disks.

**Test.** `cases/guests/hang-leftover-domains-keep-restarted-host-from-serving.py`.

**Cost.** A leftover may outlive its host's return by the time that killing it takes.
