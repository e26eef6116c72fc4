# A hypervisor that was left running

This is the design up to release 0.2.0. Tickets are gone: a stop that may leave a writer behind [retires the socket](../docs/hosts.md#sockets), and nothing is admitted by it again.

A VM's socket keeps its path from one launch to the next, because libvirt's XML names it. After `--force`, the old
hypervisor was kept out only by leaving its connection open and answering with errors. An agent that restarted hung up,
QEMU dialled again, and two guests wrote one disk. The manual told users to destroy the old guest first, which is a
warning and not a fix.

| Option | Why not |
|---|---|
| A new path for each launch, or after each forced stop | Breaks the promise that a URI stays, and every static domain XML |
| Refuse for good any process that was connected at the forced stop | Test programs and storage daemons open the next launch from the same process, on purpose |
| Refuse it for a while | QEMU dials for ever, and no promise may rest on a clock |
| Keep the connections in systemd's descriptor store | Works only under systemd, and not when the agent was already dead at the forced stop |
| **Give the process its old launch back** | Chosen. The restart becomes invisible: the client has what it had, an open connection that fails |

Each connection has a ticket, an empty file named for the peer's process id, its start time, the disk and the launch.

## The wrong first version

At first every ticket that an agent's death left behind was binding. The next test written failed on it: its process had
a connection when the host was killed, never used it again, restored the flock, launched it and got `EIO`. That is a program
following the manual. While no agent runs, nobody sees a client give up, and a later dial from the same process looks
the same whether it is a retry or a new intention. So there is no exact answer, and the rule now splits by what is known.
A QEMU is one guest and never gives up, so its tickets always bind. Any other program's ticket binds only if the agent
saw it stay connected after its launch ended. What remains open is a hypervisor that is not QEMU, reconnects by itself, and
was forced off while its agent was dead.

## Related: `stop` with the link cut

A fold may need pages that are still at the source. The obvious fix was to call the flock stopped with its journal
still open. But every reader of "stopped" takes the root for the whole disk, a 0.1.0 link node among them, and would
drop the journal's writes. So the record still says running and the job keeps the lock. Only the command returns early,
once the journal's nodes have been fenced, and `launch` may take the lock from such a job.
