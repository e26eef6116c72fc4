# A failover does not wait for a move that the lost site had begun

A census waits for any site that may yet be handed the flock, which would hold up the failover of a site that died during its evacuation. See [the list of sites](../list-of-sites.md).

**Test.** The case of this name.
