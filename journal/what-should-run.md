# What should run

## The problem

A restart was an ordinary launch with no caller. If it failed, the flock was recorded as stopped, as if an operator had asked. `status` said `ok`, the standby heard "stopped",
and a failover then started nothing. A move that could not put its guests back did the same, and an evacuation carried the flock off as a stopped one.

## Where the wish lives

| Option | Verdict |
|---|---|
| Keep the flock's mode after a failed start | The mode also says that disks are attached. Cuts, `restore` and `rm` would take a flock with no guest for a running one |
| A table beside the flock, as for VMs that were given up | That is what failed to travel with the flock |
| **`owed_vms`, in the flock** | Moves and failovers already keep, carry and settle it. Restarts and failed starts now add to it |

A restart owes its VMs in the transaction that takes them, so a job that is cancelled, or fails in any other way, leaves them owed. A small table, `vms_overdue`, is only the index: it has the cause and the hosts that failed,
and lets `status` and the retry skip the other flocks. Both ask the hosts before they believe it, since a hooked guest may start by itself once its hypervisor is back.

Some starts have no job: after a host's reboot, or in a turn that comes after the launch has ended. So a host records each start that fails, and a link node makes that VM owed unless a job has seen to it.

An operator's `launch` of a stopped flock in which nothing starts leaves no wish. The operator has the error, and a flock that boots an hour later by itself would surprise.

Retries follow `--restart-after`. A site that has left it off may have another system that starts guests, so there the VM is only named.

**What failed.** A tester found four faults in the first retry, all from treating it as a plain launch. It took "not known to have begun" for proof that no guest ran, and fenced a running one.
It kept the flock's lock for as long as a hook hung. A `stop` that waited behind it did not end the wish. And a restored backup set it off.

## Silence

A link node's start used to date every silent host from then, which made a long-dead host and a fresh death a crowd. The start of each silence is now stored. It decides only who vanished together,
and never when a restart is due, since the host may have been back while no link node looked.
A host's life is asked after through two other link nodes and two other hosts. So that a host which only its neighbours reach is not kept for ever, it must then also hold its [lease on reads](read-lease.md).
I first asked that of every answer. The case `loss-one-look-at-unheard-host-restarts-its-vms` then failed: its host reaches only the link node, and its idle guest is well.
