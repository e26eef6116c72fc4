# Ready guests

`after` ordered the starts, so after a failover a web server booted beside its database and not after it. A VM can now say what makes it ready.

## Who tests the port

| Option | Why not, or why |
|---|---|
| The host dials an address from the flock file | A customer could make hosts dial anything. A host need have no address on the guests' bridges, and an isolated clone has no card |
| The host sends a packet on the guest's tap | It needs the guest's address, and a second network stack |
| **The guest's agent reads `/proc/net/tcp`** | Chosen. It works on any network or none. It needs the agent, and Linux |

## Who waits

| Option | Why not, or why |
|---|---|
| The launch's job | It could count the outage until then. But it holds the flock's lock, so no snapshot or stop could run for minutes, and a failover's places would fill with flocks that only boot |
| **The task that already gives waiting VMs their turns** | Chosen. It is one more condition on a leader's report, and survives any node as before |

So outages are still counted only until the VMs have their hosts. A plan could wait for `ready` after its launch has ended. That was not built.

A guest that never gets ready must not keep the others down in a disaster, so they boot after a timeout. An agent that restarts tests again, and begins that time anew.
