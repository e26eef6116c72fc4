# No guesses about guests

Testers (models) lost a running guest's memory or cache in five ways. Each time the agent had turned "no answer" or "not here" into
"no guest". The rejected options below were reasoned about, and not built.

## A silent hypervisor

`Life::Unbegun` meant both "owed a start" and "has no guest". It now means only the first, and silence never sets it.

| Option | Verdict |
|---|---|
| A new state, "may be on" | 0.8.0 has saved `Unbegun` for guests that run, so it could not be trusted after the upgrade |
| A drain asks the status hook | A client could connect between the answer and the fence |
| A VM whose socket has been open to another hypervisor is never unbegun | Chosen. A drain leaves such VMs alone anyway, and met them only in a race |

## A run folder that changes

| Option | Verdict |
|---|---|
| Name the default folder after the node | It misses `--run-dir`, and the upgrade itself would change the folder |
| Keep the folder's name in the data folder | That may be lost, and 0.8.0 wrote none |
| Refuse to start | The manual promises that a disk can be mounted elsewhere, and guests would wait |
| Keep the whole old folder until a start with no guests | A host that was given `--run-dir` for libvirt would go on launching where libvirt cannot reach |
| Each launch stays where it began | Chosen. The catalog already had the last folder, and now lists the launches in earlier ones |

## Two clients of one relay

NBD has no name for a client. A guest that dials again through a relay and leaves sends the same bytes as a tool that does, from the same
process. So there is no proof, and the question is which processes to doubt.

| Option | Verdict |
|---|---|
| Only a connection that writes speaks for one that wrote | A tool that writes passes for the guest |
| Doubt every program that is not known by name | Any script on libnbd would need `--force` after each restart of the agent |
| Doubt a process by which others could come in | Chosen: one with a socket on the network, or a named one. Later also [one with a channel both ways](bugs/loss-probe-through-piped-relay-passes-for-the-guest.md) to another program |

## Two older cases that these changes broke

| Case | Cause | Fix |
|---|---|---|
| `loss-qemu-hook-overlaps-its-next-run` | The search for a QEMU that has lost its monitor found the running hook, whose name began with `qemu` | Only a program that uses a disk itself counts |
| `promise-launch-fails-on-host-that-is-out-of-descriptors` | With no descriptor, a folder of tickets that did not exist read as unknown clients, so a new VM was not provably unbegun | Whether the folder exists is asked without one |
