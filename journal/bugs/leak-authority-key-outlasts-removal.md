# A removed machine can get back in with the authority's key

Open, and stated in [the manual](../../docs/security.md#trust). The model that designed [enrolment](../enrolment.md) foresaw it.

**How it shows.** A copy of the catalog is kept from while a node was a member. After the node's removal, that copy is restored apart from the site,
and `node join` against it signs a new key. With that key the machine served the real site's API, and listed a flock that was made after its removal.
With its old key it is refused.

**Cause.** The authority's key is a catalog record, which every node can read. A site admits any key that the authority has signed and that it has not revoked.

**Why it stays.** Each remedy is a new design of trust. None was built.

| Remedy | Obstacle |
|---|---|
| Admit only enrolled keys | A voter answers before it has a catalog. One that was away would refuse the new peers that need its vote. An intruder could also enrol keys while still a member |
| Keep the key off the nodes | No join or renewal would work unattended, and existing sites' keys are on their nodes already |
| Make a new authority at each removal | Every node, paired site and client holds the old one. Those that are away would need a safe way to learn the new |

After an intrusion, found a new site and move the flocks to it.

**Test.** The case of this name. It takes its copy with `site backup`, in place of reading the records as a node.
