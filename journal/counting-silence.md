# Counting the silence from before a failover

## The problem

A failover asked the lost site for 8 s, even one that had been silent for an hour. An operator takes minutes to decide, so that was 8 s of every disaster's outage, and over a quarter of the 30 s in which urgent flocks should run.

## Which silence counts

| Option | Verdict |
|---|---|
| The age of the last copy or call | An idle site sends nothing, and a site whose storage is down still calls |
| How long the link has been cut | Other evidence than a failover's. It does not show that this node was in touch with its own site meanwhile |
| Ask every partner twice a second, always | An idle link would never fall quiet |
| One node watches, and stores its finding | A commit every 2 s, and a second rule for when that record is too old |
| **Each link node starts the failover's own watcher when it finds a partner cut off** | Chosen, and the only one built. The evidence is the same, and it costs nothing while the partner answers |

The link calls a site cut off 5 s after a call has failed, and an idle link probes once a minute. So the 8 s are at hand 13 to 75 s after the loss. A `status` that finds the site silent starts the watch at once.
Each watcher asks through every link node, so during an outage n link nodes make 2n² small calls a second within their site.

## How much must follow the command

| Option | Verdict |
|---|---|
| Nothing | An operator who mends the link and then gives the command would overrule a site that is well |
| Until one new question has failed | A machine with no power refuses nothing, so with two link nodes that takes 6 s |
| **2 s** | Chosen. It outlasts a lost first packet, a new connection and a question |

## What it gives up

A link that heals 2 to 8 s after the command no longer stops the failover. The old home is then fenced, and its later writes are kept.

A site that was cut off first, then went down, and is back within 7 s behind the cut does not know that it was down. That made two writers before as well, but the site was then back before the promotion, and now it can be back after it.
The simulation waits for a failover before it starts the site, and so had never met this. It now counts that word as false, as it does for `--even-if-up`.
Closing it would need `site resume` after any restart of a site's only link node during a cut.

## The model

The rules moved to `model/silence.rs`. Its search runs them against the real pulse, with every timing by the second of an outage, a cut in one direction or both, a pause of the standby, the start of the watch and the command.
There are never two writers if the outage lasted 7 s, or if the link stayed up. It finds them if a return only restarts the silence, which was [a bug](bugs/loss-failover-overrules-returned-site-that-it-has-just-answered.md), and if the standby counts its own pause.

## Gain

With one flock and a site that had been silent for 10 s, the command was admitted after 2.4 s on a busy machine. It could not take under 8 s before.
`bench estate` fails over at the moment of the loss, and so gains nothing.
