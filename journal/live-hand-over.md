# Who may let a paused guest run

## The problem

During a live move two QEMUs hold the same guest, and either would obey `cont`. The hand-over already decides which site has the
disks, without a clock. We wanted no second protocol beside it.

Until now a QEMU belonged to a launch: withdrawing the assignment killed it. The hand-over needs the assignments gone and the disks fenced,
and a refusal after that makes new disks with new ids. The source's QEMU must survive all of this, and the destination's must exist before any disk does.

## Options

| Option | Why not |
|---|---|
| Keep the source's assignment through the hand-over, and send `pause` and `resume` calls | The disks would be unfenced while given away. A late `resume` from a replaced runner, or an agent that restarts and finds a paused guest, needs a rule of its own |
| Give the destination disks early, from the last round's root, and swap roots at the hand-over | Two sites then have disk records for one flock, which every other command would have to know of |
| **A berth: a record that keeps a QEMU alive but cannot run it** | Chosen |

Only a launch sends `cont`, and only after it has attached its disks. That is the old rule, so one writer now implies one guest. Pausing is
the ordinary withdrawal of an assignment. Going on, at either site, is an ordinary launch that names a berth's QEMU. A refused hand-over, a cancel, and a drain
within one site all use the same two steps. The hand-over's own functions did not change.

The destination's QEMU starts against blank stand-in disks, which go before the guest can run. Its first request finds the
socket closed and dials again at once, so no root has to be swapped under it.

## The model

`crates/flock/tests/live_model.rs` searches one move of two guests, with late letters, agents that notice late, and one restart or death
of a host at any point, and another master that resumes them. The hand-over's functions are the shipped ones. The agent's steps are a description of its code, not the code. Five guards were each taken
out, and the search fails without each:

| Without | What goes wrong |
|---|---|
| Waiting until the destination has loaded | A guest runs at both sites |
| Running only under an assignment | The same, after an agent's restart |
| [The latch](live-libvirt.md#a-latch-against-virsh-resume) | The same, after `virsh resume` |
| Keeping the source's berth until the answer | A refusal boots the guests |
| Asking the destination's hosts just before taking | A host that died after loading boots guests that the source still had |

## What the pause costs

The least is one and a half round trips: the last pages and their receipt, then the letter. That is 120 ms at 80 ms. Sending the letter with the last
pages would save 80 ms, as the destination confirms the load before it takes the flock anyway. We kept the receipt because it is also the proof that the link worked a moment
before the flock is given away. Without it, a link cut at any time since the last round would leave the guests paused until it healed.

## A guest that nobody woke

[The check on separate machines](promise-checker-0.6.0.md) cut a site's power just after a live move had paused its guest. The move was given up, and the VM stayed `starting` for seven minutes, with no error anywhere.
Giving up makes a new assignment, and starts only those whose hosts are up. That is right for an old assignment, which a host finds when it recovers. But this host had already recovered and was not yet counted as up,
and an agent took on no assignment unasked. A host that was only paused left its guest paused in the same way. The model missed it because its agents always notice an assignment in the end, which the code did not.

| Option | Outcome |
|---|---|
| The job waits for the host | It would hold the flock's lock for as long as the host is away, or boot the guest elsewhere and lose its memory |
| **The agent starts any assignment that names a paused QEMU, if it is still `starting` after 3 s** | Chosen. It is what a restarted agent does already, so it needs no new leave to run |

The 3 s leave an ordinary hand-over to the job, which readies all guests before it runs any. Other assignments still wait to be asked, since a launch has an order.
