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

So a launch's or a move's own outage ends when the VMs have their hosts. A plan then gives the flock's place up, asks its hosts twice a second, and adds the wait to the flock's row. For a move it asks through the destination.
Keeping the move's job open instead was not built: it needs a stage in which the data is whole and the hold is open, in the machine that decides who has the flock.

A guest that never gets ready must not keep the others down in a disaster, so they boot after a timeout. An agent that restarts tests again, and begins that time anew.
