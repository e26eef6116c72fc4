# A probe through a relay that goes by files passes for the guest

**Open.** It is what [an earlier fix](loss-probe-through-piped-relay-passes-for-the-guest.md) left, and a model has now shown it. The host has no hooks, and its agent has restarted. Another client comes and goes
through the guest's relay, and a plain `stop` then fences the guest, which has yet to dial again.

**Why it stays.** NBD has no name for a client, so the agent tells a relay by its descriptors. One that opens a file for each request has none to show. To the agent it is the same as a single client
that dials again and disconnects, which must let a `stop` through. A status hook ends the doubt, since the hypervisor is then asked.

**Test.** The case of this name, expected to fail.
