# What a fence leaves of a hooked launch

This is the design of 0.7.0. [A guest is off only on proof](guest-is-off-on-proof.md) has replaced its guesses.

A forced move fences the disks of a host that is away. If the move comes to nothing, the agent
[serves the launch again](bugs/wrong-guest-of-fenced-host-stays-starting.md), but cannot end another hypervisor.
So the launch's folder stays, unless the assignment is gone, and its [tickets](who-may-dial-again.md) are sorted:

| The client at the fence | Its ticket |
|---|---|
| Had yet to dial an agent that restarted | Stays, unless another client has shown itself to be the guest. The client has noticed nothing, and `stop` waits for it |
| Was connected | Is set aside. The connection gets only errors, and `show` says to destroy the guest. The next agent expects the client back |

A ticket that is set aside goes when its client hangs up or its QEMU ends. All go when a client acts as the guest would: it is a QEMU that runs
guests, connects during the start hook, writes or flushes. While a cut-off QEMU runs, only the start hook's QEMU counts, or that one once it has dialled for all its disks.

| Option | Why not |
|---|---|
| A mark in a new folder | An agent that died before it served the launch again would leave none, and absent clients would stay forgotten |
| Leave all tickets in place | Every `stop` would wait in vain for a guest that hangs |
| End the advice at any new connection | A backup tool would hide a hung guest |
| Run the stop hook, and then the start hook | The stop hook only asks, and a guest that is paused on a disk error does not hear |
