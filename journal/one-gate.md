# One gate, and no dates

## The problem

[Asking after an outage](asking-after-an-outage.md) had four exemptions and two date checks, and testers (models) made a second writer through each: a job with transits, a promotion that nobody had heard of,
a missing pulse, a clock that stood still, a gap under 7 s, and a site that is no partner. Each earlier fix had narrowed one condition.

## Where the gate stands

| Option | Verdict |
|---|---|
| In each job that assigns a VM | What there was. Three of five callers lacked it, and a job cannot know whether a paused guest is still there |
| **In the host, before it attaches disks or starts a guest** | Chosen. Every launch, restart, drain and live move ends there. The only exemption is a guest that the host itself holds, running or paused |

Commands and jobs still ask first, but only to give the cause early.

## What counts as proof

| Option | Verdict |
|---|---|
| The pulse's date | A machine with no hardware clock starts at the time when it stopped |
| A boot id and an uptime in the pulse | Sound for power cuts. It leaves a restart of the processes alone, with an operator's word given meanwhile |
| The host watches the pulse change | A change that waited in a socket proves nothing, and a new agent would wait 2 s |
| **A link node that has run throughout says so, by its monotonic clock** | Chosen. Hosts ask one each time. A link node that has just started asks the others, and counts an outage if none can vouch |

So every restart of all link nodes is an outage, which is the fix that [counting the silence](counting-silence.md) left unbuilt. Link nodes that start together count one between them.
My first draft also took any new beat as proof. But a paused node's beat can commit long after it was judged, so only a newly counted outage will do.

A site with no partner reads the pulse without writing it, so its first pairing is no outage.

## Who is asked

| Option | Verdict |
|---|---|
| Partners | What there was. A partner can forget, or be lost, after it has passed a flock on |
| Refuse `promote --force` where the home was never paired | It closes one of the two holes, and takes a documented use away |
| Others too, but only after a partner's restore or loss | Two more conditions, and a partner that was merely cut off from the promoter still does not know |
| Every listed site, directly | Any chain of sites would need an operator after each restart |
| **Every listed site but former partners, through the sites between** | Chosen. Former partners refuse to take a flock from a site that they have parted from |

My first version waited for such a site even when plain unpairings had left no way to it, so each restart held the flocks with every site up. A tester (a model) found that within minutes.
"No way" is now an answer, unless a site on the way has given one up or may have forgotten a pairing. In return `promote --force` is refused where it gets the same answer about the home.
If the site between is down at that moment, the promotion goes ahead unheard, and that is in the limits. Refusing it too would stop a promotion at the far end of a chain in the very disaster that it is for.

## What no rule can prevent

**A guest that ran on.** A host whose link nodes or catalog are down sees what a host behind a cut link sees. To prevent a second writer there it must stop confirming writes whenever the standby is silent for 8 s,
which makes each cut an outage of every protected guest. `failover-beside-running-guest-keeps-its-writes` shows that its writes are kept.

**A standby that was given up.** East calls west gone for good, pairs north, and moves the flock there. West has no address or key of north's, and north none of west's, so no message can pass. West's records are those of a
world in which east simply died, where it must fail over. The word "gone for good" was false. `failover-at-site-that-was-given-up-keeps-all-writes` shows that the writes of both are kept.

## Cost

- Each launch of a VM makes two calls to a link node of its own site, one before it attaches and one before it starts. A guest that moves live makes none.
- A site whose link nodes all restart behind a cut link, or while a site on its list is away, starts no flock that has a copy until that site answers or an operator runs `site resume --force`.
  Before, a gap under 7 s was free. That includes a standby that restarts after a failover, and an upgrade while the partner runs the other release. Guests that ran on are not touched.
- Of the 2,700 or so tests, four cases and one Rust test needed that command. One restarts the destination of a move behind a cut, where the source could as well have failed it over.
- A site with no partner reads a few records every 2 s.
- What the two calls add to a launch has not been timed.

## The simulation

`comebacks` passed the seeds 500 to 559. With one fix taken out at a time, it found two writers at seed 2 (`brief-restart`), 0 (`stopped-clock`), 3 (`stranger-unasked`) and 0 (`untold-promotion`).
It has no guests with memory, so it cannot find the interrupted live move. It missed a promotion at a restored site that had unpaired the home in 30 seeds, for a reason that I have not found.
