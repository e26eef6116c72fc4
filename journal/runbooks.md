# Runbooks, and the shape of the manual

## The problem

A review of 0.7.0 found that known issues were 71% of the README. One page held both how to restore a catalog and how a voter abstains,
and figures of three releases stood side by side with no label. `status` gave each problem one line of advice, which nobody had followed to its end.

## The choice

Pages on the design are under `docs/internals`, and the parts' figures on one page that names their release. The exceptions that were cut from
the operator's pages went to the design pages, so no promise was dropped. Most of the operator's pages kept their names, since cases cite them.

| To tie problems to runbooks | Verdict |
|---|---|
| An enum of kinds, with a link in each line of `status` | Not built. It touches every place that makes a problem, and changes text that scripts match |
| `scripts/check-docs.py` reads the kinds from the code, and looks for each in the page | Chosen. It misses a kind that is not a literal, and cannot tell whether a runbook is right |

The same script checks every link. Its first run found four dead ones.

## The drill

A model provoked the problems on local pairs with [drill.py](runbooks/drill.py), and followed the first draft of each runbook. Four were wrong:

| The draft said | What happened |
|---|---|
| `launch` a flock whose host is lost | That was refused for a `--disks-only` flock, with the advice to `stop` it |
| Start or remove nodes whose chunks are out of reach | After `site recover --lost` the problem stays until a `gc` |
| `restore` over a damaged present state | The site stays `at_risk`, since the snapshot that saves that state is damaged too |
| A node that runs and shows as down has a shut port | A voter that could not dial the other two showed as down as well |

These were not provoked in the drill: a removed node that still votes, no storage node, a host name that is gone, read errors in a log,
a damaged arriving flock, a failing collection, chunks that may be on a node that is down, and a node that takes no new connections.
Their runbooks follow the code and the cases.

## The LUKS recipe

`scripts/system/run.sh` takes the recipe's lines from the manual. It ran twice on commit 5e081a99, emulated, on a machine with a load of about 110.
Both runs passed the recipe, the move, the reboot and the search of the raw volumes. Neither reached the script's end:

| Run | Failed at |
|---|---|
| 1 | The agent's own guest counted six boots where five were expected. The extra one seems to have come before the reboot, and its cause is not known |
| 2, with libvirt's starts printed and either count accepted | It had five boots, with no extra start. The closing `demo` then failed with "the catalog did not answer" |

The second also showed that the node can start before its encrypted disk is mounted, and logs the message that a later step looks for.
That step now names its own disk.

A third run, of a debug build of 0.9.0 at a load of over 100, counted the boots at every step. It had five, so the extra one is still unexplained. Every step passed up to the closing `demo`,
whose storage nodes did not answer on the two emulated processors. The script has yet to reach its end.

Three more runs, at loads of 100 to 250, did not reach it either. Two had a release build. In one the machine ended without a word at `virsh destroy`, perhaps by a panic of its kernel. In the other, and with a debug build, the first move
failed because the emulated machine answered too slowly. None showed an extra boot. One way to get it is by design, and unproven here: a move whose destination misses one letter just after the shutdown boots the guest again at its source, and tries anew.

On an idle machine, a release build of 0.9.0 passed every step up to the closing `demo`, with five boots. The demo's move then failed with "west did not answer in time", on two emulated processors
that also ran the installed node. The same demo passes natively. That error means that for 25 s no offer of the job was answered in time.
The demo's own logs were not kept, so what held west up is not known. A destination that answers other letters, and is only too slow for the offer, would be called unreachable in the same words.

## Procedures apart from problems

In 0.9.0 the page named runbooks listed only the problems of `status`. A failover's steps were in the page on plans, between exceptions about third sites, and a model that played an operator could not follow two of its sentences.

| Option | Verdict |
|---|---|
| Add the procedures to that page | Not done: it would pass 5,000 words, and a disaster's five steps would be hard to find |
| **A page of procedures, with one table of refusals.** The problems move to `troubleshooting.md` | Chosen. The lint and the alerts follow the problems |

The procedures run as one script in CI, from protection to a restore of the catalog. Its first draft launched a restored flock before the `confirm` job could have ended. That passed, and reading the code showed the race, so it now waits.
The upgrade is not in that script, since `check-upgrade.sh` has it. No lint ties the quoted refusals to the code. They were compared once.
