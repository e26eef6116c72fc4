# Counting the silence from before a failover

## The problem

A failover asked the lost site for 8 s, even one that had been silent for an hour. An operator takes minutes to decide, so that was 8 s of every disaster's outage, and over a quarter of the 30 s in which urgent flocks should run.

I built a wait of 2 s, and withdrew it. [The patch](counting-silence.patch) has it.

## Which silence counts

| Option | Verdict |
|---|---|
| The age of the last copy or call | An idle site sends nothing, and a site whose storage is down still calls |
| How long the link has been cut | Other evidence than a failover's. It does not show that this node was in touch with its own site meanwhile |
| Ask every partner twice a second, always | An idle link would never fall quiet |
| One node watches, and stores its finding | A commit every 2 s, and a second rule for when that record is too old |
| **Each link node starts the failover's own watcher when it finds a partner cut off** | The only one built. The evidence is the same, and it costs nothing while the partner answers |

The link calls a site cut off 5 s after a call has failed, and an idle link probes once a minute. So the 8 s are at hand 13 to 75 s after the loss. A `status` that finds the site silent starts the watch at once.
Each watcher asks through every link node, so during an outage n link nodes make 2n² small calls a second within their site.

## How much must follow the command

| Option | Verdict |
|---|---|
| Nothing | An operator who mends the link and then gives the command would overrule a site that is well |
| Until one new question has failed | A machine with no power refuses nothing, so with two link nodes that takes 6 s |
| **2 s** | Built. It outlasts a lost first packet, a new connection and a question |

## Gain

With one flock and a site that had been silent for 10 s, the command was admitted after 2.4 s on a busy machine, in place of 8 s.

## Why it lost

The wait has a second job. A site that stays down from the command to the promotion has been down for 8 s, and so [asks before it writes](asking-after-an-outage.md) when it returns.
Earlier silence does not show that. East is cut off for a minute, goes down, is failed over in 2 s, and is back 3 s later behind the cut. The operator's word was true throughout, and both sites write.

I saw this, and argued it away: the same outage makes two writers with the long wait too, since east is then back before the promotion. So I had the simulation excuse it, and my model asked only about outages of 7 s.
The model that checked the changed tests objected that I had widened a checker to fit the design. It was right: a failover that is done while its site is down must be final.

| Way to keep both | Verdict |
|---|---|
| Count only silence that is no mere cut | A site with no power looks exactly like a cut, so a disaster would gain nothing |
| A site asks after every restart, however short | It is safe, and was [built later](one-gate.md). Any restart of a site's only link node during a cut would need `site resume` |
| A site that is cut off beats faster, and takes 2 s for an outage | Not built. Every election during a cut would hold its flocks back |
| **Wait 8 s after the command** | Chosen. `--even-if-up` skips the wait, with just this risk |

## What stayed

The rules are now in `model/silence.rs`. Its search runs them against the real pulse, with every timing by the second of an outage, a cut in one direction or both, a pause of the standby, the start of the watch and the command.
There are never two writers if the site stayed down until the promotion, if its outage lasted 7 s, or if the link stayed up. The search finds them if earlier silence counts, if the standby counts its own pause,
and if a return only restarts the silence, which was [a bug](bugs/loss-failover-overrules-returned-site-that-it-has-just-answered.md).
