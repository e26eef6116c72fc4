# An outage of DNS took down the only active host

Found by a tester of the fixes, a model. The only named host counted as down while the two others were in maintenance, and `launch` hung.

**Cause.** [The rule for an only named node](hang-dns-outage-takes-down-only-named-host.md) counted nodes that take no work among those that could stand in.

**Fix.** It counts active nodes.

**Test.** The case of this name. **Cost.** None. By the code, hosts that lack a VM's bridge still count.
