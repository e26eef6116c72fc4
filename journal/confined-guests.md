# Confining guests

A guest that broke out of the agent's QEMU had the node's key, and so the site. The fix had to need no root, work on Debian 12's kernel, and let guests outlive their agent and its run folder.
Only the chosen options were built. The others lost on paper.

## The agent's QEMU

| Option | Why it lost |
|---|---|
| A user for each guest | It needs root |
| Landlock alone | Debian's kernels let it restrict files, but not connections to sockets, which is how disks are reached. A rule also names an inode, so an emptied run folder would cut a guest off for good |
| bubblewrap, with a list of what QEMU needs | The list depends on how QEMU was built, and on any script around it. It too binds inodes |
| QEMU's `-chroot` | It keeps the capability that undoes it |
| **Namespaces, sealed once QEMU has started** | Chosen |

QEMU starts in its own user, mount, network and IPC namespaces, with `/run` and the node's folders covered. When its monitor answers, it has opened its libraries, firmware, kernel and `/dev/kvm`.
A helper then enters the namespace, and makes a tiny tmpfs its root. So no list is needed. The guest runs only after that, and a new agent kills a QEMU that was never sealed.

Traps:

- The launch's folder cannot be shared. It has the name of a hook that the agent runs.
- A new agent listens inside the cell, through `/proc/PID/root`. That is what survives an emptied run folder.
- Detaching the old root would take the covers off for anyone who had kept a descriptor of it. A second user namespace locks them on.
- Root keeps its capabilities in a namespace if it is called root there.
- A PID namespace would make every pid file say 1. Landlock keeps signals in, from Linux 6.12.
- The allocator starts a thread before `main`, and only a process with one thread can change its user namespace.

**What is left.** QEMU parses a flock's kernel before the seal. A flaw there would reach what the node's user can outside the covered folders, and the host's consoles.
Guests that 0.8.0 started are confined from their next launch, drain or live move. QEMU can still fill the disks of its console and its log.

**Cost.** Two short processes and two copies of the mount table for each boot. Hosts need user namespaces.

## Addresses

| Option | Why it lost |
|---|---|
| A filter on the tap's descriptor | It sees only frames on their way to the guest |
| A relay process | It loses offloads, and cannot cover guests that run already |
| nftables | Its chains bind by a name that is reused |
| A helper with a file capability | Any local user could run it |
| **Classic BPF at the tap's ingress, by `tc`** | Chosen |

The service gets `CAP_NET_ADMIN`. The bridge helper inherits that, so it no longer needs a capability that every local user could use.

## Under libvirt

A user for each domain would need changes to the permissions of libvirt's own folders. An AppArmor rule for each needs root at each start. So the agent checks who dials: libvirt writes each domain's process number, before QEMU starts,
to a file that only root can change. A command line can be forged, and cgroups' names are shortened. Cards get libvirt's own filter, which unlike ours comes back at `virsh restore`.

The agent cannot check who dials a monitor at which QEMU listens. Closing its folder as soon as the agent had it left a race, so [the monitor now dials the agent](bugs/leak-libvirt-guest-dials-monitor-of-starting-domain.md).
