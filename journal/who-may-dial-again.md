# Who may dial again

This is the design of 0.7.0. [A guest is off only on proof](guest-is-off-on-proof.md) has replaced its guesses.

A socket may lead to a VM's next launch only if no hypervisor of the last one can still dial it. Up to 0.6.0 a client
that had hung up counted as off. But a hypervisor that loses its connection hangs up too, and an idle QEMU dials again
only at its next request, which may be hours later.

The agent now keeps a socket only on evidence. Each connection has a ticket, a file in the launch's folder:

| What happens | The ticket |
|---|---|
| The client sends `NBD_CMD_DISC` | Is handed in. A client that means to reconnect does not send it |
| Its process was a QEMU, and has ended | Is void |
| The agent restarts, and the same process opens the same disk | Passes to the new connection |
| The machine reboots | Is void |
| Anything else | Stays, and the socket is retired |

An agent that inherits a launch with no folder of tickets, from an earlier release or after the run folder was removed,
assumes one that stays. A forced stop asks nobody, so it retires any socket that was used.

| Option | Why not |
|---|---|
| A new socket for every launch | Safe and simplest, but every domain's XML would need writing again at each launch |
| Take any process that has ended for off | `socat` and `ssh` end while the hypervisor behind them lives |
| Let any later connection of the process take up a lost one's ticket | Behind one relay, a probe would again pass for the hypervisor. That remains possible across an agent restart, where a URI is promised to stay |

[Earlier tickets](forgotten-hypervisors.md) decided who was let in. These decide only whether the socket stays, so a
wrong guess costs a new URI.
