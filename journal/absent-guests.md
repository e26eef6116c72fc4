# Waiting for a guest that has not dialled again

This is the design of 0.7.0. [A guest is off only on proof](guest-is-off-on-proof.md) has replaced its guesses.

An agent that restarts hangs up on every hypervisor, and an idle one dials again only at its guest's next request. So after
the stop hook, an empty socket may mean that the guest is off, or that it is slow and has yet to write. Stopping too soon
loses the guest's cache. Waiting in vain fails the `stop`. The agent errs towards the second, and goes by the first row that fits:

| What it knows | The `stop` |
|---|---|
| A QEMU with a [ticket](who-may-dial-again.md) runs, or the only process that was hung up on is the start hook's, runs, and has not dialled this agent | Waits |
| Every client that was hung up on has come back and left, or was a QEMU and has ended | Goes on |
| All that were hung up on ran when the stop hook began, and have ended | Goes on after a grace |
| A client has written or flushed, was the only one that was hung up on, or was connected when the stop hook began | Goes on after a grace, or at once if no absent process is known |
| Nothing | Waits |

The grace is 18 s, or half of the time that is left. A process counts as having run only from 2 s after the agent's start,
since `socat` outlives its connection by half a second. An agent of 0.6.0 kept no tickets. Its client is the QEMU whose
command line names the socket, or else gets a ticket with no name.

If the `stop` fails with nothing known, the guest may have obeyed unseen. For ten minutes, while nobody is connected, the
agent then runs the start hook every 11 s. That hook must do nothing to a guest that runs.

| Option | Why not |
|---|---|
| Count the guest as off once the process that the start hook left has ended | It may be a relay, which ends because it was hung up on |
| Count any process that ends after the agent's first 2 s | A relay may linger for longer, and a wrong guess loses writes. An end that follows the stop hook is far likelier to be the guest's |
| Wait for every process that was hung up on and still runs | A monitoring daemon that never dials again would fail every `stop` |
| Take any client that comes and goes for the guest | That was [a loss](bugs/loss-stop-fences-absent-guest-after-a-probe.md) |
| Take no unknown client for the guest | No guest behind a relay could be stopped without `--force` after a restart |
| A hook that says whether the guest runs | It would be exact, but hosts that follow 0.6.0's manual have none |

Both kinds of wrong guess remain. The agent stops too soon after [a second client that writes](bugs/loss-second-client-passes-for-unknown-hypervisor.md).
It waits in vain for a hypervisor that ended [before the `stop`](bugs/promise-stop-fails-for-hypervisor-that-ended-unseen.md),
[behind a relay](bugs/promise-stop-fails-for-idle-guest-behind-relay.md) or [during the upgrade](bugs/promise-stop-fails-for-qemu-that-ended-during-upgrade.md).

With no stop hook nothing has changed. Nobody asks the guest to shut down, and the manual promises a wait of 18 s and no more.
