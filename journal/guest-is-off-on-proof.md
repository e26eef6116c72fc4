# A guest is off only on proof

## The problem

An agent that restarts hangs up on every hypervisor, and an idle one dials again only at its guest's next request. 0.7.0 told
"off" from "has not dialled yet" by process names, who had written, and a grace of 18 s ([the table](absent-guests.md)). Three
cases lost a guest's cache or killed it, and five failed a `stop` or booted a guest in vain. A guest that dials through a new
relay, writes and ends looks exactly like a second client, so no better guess exists.

## What was chosen

One trait, `Hypervisor`: `start`, `ask_to_stop`, `stop_asking`, `kill` and `observe`, which answers on, off or unknown with a
reason. QEMU's monitor, the hooks and a fake implement it, and one function shuts down all three. Each call is one bounded
action, so that a task which reconciles a VM can drive it later. Readying a paused QEMU is still outside the trait.

The rejected options below were reasoned about and not built. The guessing code is in 4d407d2.

| Question | Chosen | Rejected |
|---|---|---|
| How a hook reports | A third program that prints `on` or `off` | Exit codes: a script that crashes exits 1, and one that does nothing exits 0, so one of them would mean "off". One program with actions: every start and stop hook would need rewriting |
| A start hook and no status hook | It launches, and `stop` refuses at once and names the setting | Going by the clients: the guest may not have dialled yet. Refusing to launch: a move would strand its flock at a destination that lacks the setting |
| The hook says off, and a tool is writing | `stop` waits, and then fails | Disconnecting it, which cuts an image that is being written in half |
| No hook | A ticket for each connection, ended by `NBD_CMD_DISC` or by the end of a program that is known to be no relay | The end of any process: `socat` ends because the agent hung up on it |
| An old URI | A link to one socket that refuses with a reason | No such file, which names no next step, and which QEMU redials for a day |
| A stop hook's children | A subreaper process for each run | A process group, which `setsid` leaves. A cgroup or PID namespace, which needs delegation or user namespaces. The agent as subreaper, which ends with the agent and cannot tell whose orphan is whose. A variable in the environment, which `env -i` drops: it is only the fallback for a subreaper that is killed |
| When they end | With the `stop` | With the hook: `ssh guest poweroff &` followed the old manual |

## Numbers

The hope was 1,018 lines down to about 250. The gate went from 473 lines to 77, with 200 for the tickets, and the catalog's records
of sockets (262) went, with a commit at each launch and each stop. But the hooks grew from 136 lines to 506, the trait and its three
implementations are 324, and old sockets take 150. The crate's source grew by about 230 lines.

## Wrong guesses

- **That every tool sends `NBD_CMD_DISC`.** fio does not, so a plain `stop` after a benchmark was refused for good. fio, `nbdcopy`,
  `nbdinfo` and Flockshift itself now count like QEMU, whose end is proof.
- **That a failed shut-down may always boot its guest again.** Before, a connected reader hid the guest's end. With a status hook
  the agent saw it within two seconds, and booted the guest under a `stop --force --timeout` that was still waiting for another
  host. The request now says that force follows.
- **That taking turns costs the packaged QEMU hook nothing.** Its `receive` waited for the agent to destroy the VM's previous domain,
  which is another run of the same hook. The agent now does that waiting.
- **That one socket can serve all ended launches as before.** It cannot see which link was dialled, and so not whether a QEMU is
  older than that launch's end. A starting QEMU exits at a refusal and a reconnecting one dials again, so the second attempt gets errors.

## The proof must last

The first design took "off" for settled, but the assignments are withdrawn only once the flock's last guest is off, which may be minutes
later. A host that rebooted meanwhile booted its guest, and the `stop` succeeded over it. A `Start` from a runner that woke late, or
one that undid an earlier attempt, could do the same.

Each attempt at a shut-down now first raises a count in the assignments, which costs one commit. A host refuses a `Start` with a lower
count, and a rebooted one boots nothing until the shut-down is recorded as given up. Two cheaper options were not built. A mark in the run
folder goes with the reboot. Asking every host again before the withdrawal only shortens the window.

## The upgrade

Both sites ran on 0.7.0, and all nodes were killed and started on this build. A guest of the agent's, a hooked guest and an idle
`qemu-io` kept their processes and URIs, and went on writing. The idle one still blocked `stop`. A start hook that 0.7.0 had begun
ended before its next run. A URI saved from a stopped flock got the refusal. The hooked guest's `stop` named `status_hook`, and
worked once that was set.

## What is left

- A status hook is believed.
- With no hook, one process that relays several clients counts as one.
- If the subreaper itself is killed, a child that has left the hook's group and dropped its environment is not found.
