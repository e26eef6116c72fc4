# What plans owe a flock

Five bugs had one shape: a plan worked out its duty from a flag that was kept for something else, and said `done`. The options that lost were reasoned
through, and not built.

## The way back

| Option | Verdict |
|---|---|
| Keep the first site, and not the last | A failback of the second step would leave the flock |
| **Keep every site, and cut the list where the flock returns** | Chosen. Since 0.10.0 [only a failback cuts it](every-flock.md#the-way-back) |

The source of a hand-over must know the new list even if the destination never answers. Changing the list at the hand-over would need undoing wherever
a flock is refused or taken back. So the move stores it beside the old one, with the term that it is for. It counts just while that term is the latest.

## The launch

| Option | Verdict |
|---|---|
| A second run asks whether the flock runs, and fails if not | It could never finish by itself, and would fail for a flock that was stopped on purpose |
| The source remembers the failed job | Jobs are pruned, and the source cannot know of a `stop` there |
| **The new home stores the VMs that it was to start** | Chosen. A launch or a stop of each strikes it off, and a further move takes the rest along |

A failover uses the same list. It had inferred its launch from `keeps_mode`, which the launch of any one VM cleared and no `stop` did.
The source asks only about a flock that it has not seen start, so a second run after a clean first one needs no link.
