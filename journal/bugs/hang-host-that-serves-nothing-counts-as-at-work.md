# A host that only one node reached kept its VMs down for good

A host's agent started again while it was cut off from all of its site but one node, a link node. It answered that node, and could not recover its disks' journals. So it served nothing, and its VMs were never restarted.
The simulation `lost_hosts` met this by chance, when the end of another partition opened that one route.

- A host that answers and has no stalled disk counted as being at work, and this one had no disk attached. It must now serve one of its VMs too.
- A scheduled cut waited for those disks for as long as the host answered pings, with the flock's lock, and a restart waits for that lock. It now fails after 30 s.

The first guess was that the agent was waiting for the catalog. Mending that changed nothing.

<!-- area: guests -->
