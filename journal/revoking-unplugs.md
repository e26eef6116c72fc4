# Revoking a network unplugs its guests

## The problem

Up to 0.9.0 a running guest kept its network until it was stopped, and `network revoke` succeeded all the same. Three fixes then tried to tell a guest that had rebooted from one that had not, and
the case with the agent down could not be closed that way. A model showed the plain leak: a revoked guest reached a machine that joined the network later.

## Unplugging

| Option | Verdict |
|---|---|
| Stop the project's flocks | It costs the guests their other networks and their memory |
| QMP's `set_link` alone | It needs a monitor that answers, and trusts QEMU |
| Take the port off the bridge | Putting it back would lose what the operator's bridge helper had set, such as a VLAN |
| **`tc` drops both ways, and `set_link` shows the guest** | Chosen. The filter holds with no agent and no monitor. The old filter let an unplugged guest go on listening |

A guest that has come with its memory is unplugged before it goes on, since its QEMU may have stood by through the revocation.

**A wrong first thought** was that a card with no grant for its bridge has been revoked. But `network set` to another bridge leaves every running guest so, and would have cut them all off.
A card knows only its bridge, so the network now keeps its former bridges, until another network takes one.

## Confirming

The change is stored first, with the projects that lose something, and then each host with such a guest confirms that its filters match a fresh read of the catalog. An earlier entry rejected refusing a revocation while a host is down,
since it may be needed just then. Here the revocation always stands, and only the command's success waits. The stored list lets a repeat succeed where it used to say "has not been granted", while a mistyped project is still refused.

## IP addresses

On a shared network, a guest could answer ARP for another project's address. A grant can now name ranges, and the port's filter checks IPv4, ARP, IPv6 and neighbour advertisements.

| For a project with no ranges | Verdict |
|---|---|
| It may use any address | The victim's grant would protect nothing until every other project had one |
| Refuse to share a network without ranges | Stored grants could not follow, and a network whose addresses come from one DHCP pool has no ranges to give |
| The first guest to use an address owns it | The attacker can be first |
| **It may use any but those of the others** | Chosen. One grant protects that project from all |

So an address that is granted to nobody is still open. Classic BPF has 4,096 instructions, and an IPv6 range takes 26, hence the limit of 128 ranges in a filter.
The case writes 22 frames into a real port, among them ARP behind two VLAN tags and an advertisement behind an extension header. Release 0.9.0 passed all 22. With both projects' ranges granted, the 10 with the guest's own address or none pass.

## Cost

A mistaken `network revoke` is now an outage, until `network grant`. A host that cannot run `tc` can confirm nothing. Each filter takes a third run of `tc`, beside the second.
