# One owner for each guest

## The problem

Whether a guest should run was spread over twelve mark files, three fields of its assignment and the calls in flight. Seven paths
booted it, and a lock around them was held across waits for QEMU. Each failed command had to be undone by further commands, which a
restart could lose. Nine cases were open: hangs behind a QEMU that is held up, `after` ignored across restarts and drains, a forced
timeout that began again, and a cancel that waited for a deaf guest.

## What was chosen

A job writes a `Want` into the assignment: wait, ready, run or off. One task for each VM feeds it to `Machine::step`, which has no I/O
and no clock, saves one file, and carries out one action at a time. A call passes the want on ahead of the catalog and waits for its
outcome, but a host that gets no call does the same.

The rejected options were reasoned about and not built. The earlier code is in c8ff3422.

| Question | Chosen | Rejected |
|---|---|---|
| Telling `launch` from giving a stop up | The want names the last job to launch the VM. A guest that powered itself off stays off until that changes | A counter, which each retry of one launch would raise, booting that guest again |
| The deadline of a stop | A duration in the want. The host starts the clock and keeps it, and a new runner asks how much is left | A time of day, which would let a wrong clock force guests off early |
| Who applies `after` once a launch has returned, or after a reboot | A chore on the link nodes, woken by a record for the flock. It only turns waiting into running, so it needs no lock | A job, which `job ls` would show as open for as long as a sector is lost. Hosts asking each other, as before, which cannot tell a silent host from one with nothing to wait for |
| How a rebooted host gets a turn | It sets its lost guests back to waiting, 256 to a commit. That is the only want that no job writes | A request that a job answers, which needs a second commit and one more state |
| A QEMU whose guest has powered off | Stays until the task has saved that, and is then killed. So a QEMU that is simply gone went with its host | A mark written by whoever watches the monitor, which is a second owner |
| An action when the want changes | Looking, asking and loading are dropped. Spawning and starting run to their end, and the stop's verdict comes on time regardless | Dropping all: a status hook could say "off" just before a start hook takes its turn |
| A stop's slow folds | It gives the lock up after 2 s if the flock is arriving, and otherwise after 10 s or a passing error | Never holding it, which adds two commits to every stop and shows a queued move a flock that is neither running nor stopped |

A wave is one commit. If no host can ask its guests to stop, all waves of a stop are one. If none can start them, a launch has one beyond the assignment.

## Numbers

**The code grew**, though the aim was to shrink it.

| Lines | Before | After |
|---|--:|--:|
| The agent | 2,319 | 2,508 |
| Records, messages and their callers | 1,047 | 1,210 |
| Jobs | 1,409 | 1,559 |

An explicit state machine names what `await` kept on the stack, and each action appears three times: decided, done and concluded.
The chore (96 lines) and the reading of 0.7.0's marks are new. All that decides a guest's power is now one file of 424 lines.

The simulation `power` passed 12 seeds of 12. Each of these mutants failed both of its default seeds:

| Mutant | What the simulation said |
|---|---|
| A rebooted host keeps its turns | A reboot ignored `after` |
| A guest that was asked is owed no boot | Two guests stayed off after a failed stop |
| A guest that was off already is owed one | A guest that had powered itself off was booted |
| A timeout counts as proof | A plain stop left a guest on |
| A stop has one wave | A stop ignored `after` |
| Every waiting VM has its turn | A launch ignored `after` |

Its hypervisor is of the hooks' kind. The QEMU's half of the machine has a model of its own, with 20,000 seeds.

Across an upgrade from 0.7.0, three guests kept their processes, one that had powered itself off stayed off, and one that obeyed
0.7.0's failed stop afterwards was booted again.

Ten live moves of four idle guests paused them for a median of 224 ms (at worst 315), and 228 ms (296) under 0.7.0. Both were development
builds, run once side by side on a busy machine, and other changes are in that figure too.

## Wrong guesses

- **That naming the boot disk would end delayed boots.** A flock that names none must boot as before, and that takes its first
  sectors. The wait is now just a slow load. What went is the hosts' asking each other about it.
- **That one waiting state would do.** A launch readies every QEMU at once, so that a wave costs a round trip. A drain and a reboot need one that makes none.
- **That a VM's last start shows its order.** The simulation's first check failed on a launch that took a leader from a dead host, after its followers had begun.

## What is left

- A snapshot still holds the flock's lock while its folds wait for the link, and a `stop` or `launch` ends it. The stop first checks that
  it will not be refused, but one that then times out has still ended it.
- A guest that had obeyed a `stop` of 0.7.0 which is under way at the upgrade can boot before it is asked again.
- A hypervisor other than the agent's QEMU is not told of `boot = true`.
