# A voter that was called lost answers reads from its old records

Open, with no fix possible. It was known in 0.8.0 (K45).

**How it shows.** A site is restored with `--lost` for its voter. That one is started again where it reaches no other node, and lists flocks that the restore has dropped. It confirms nothing.

**Why it stays.** It sees only that its storage nodes are down. The manual promises that `status` and `ls` work then, since that is how an operator finds out. The restore could not reach it.

**Test.** The case of this name, which is expected to fail.

## Review

By a model that did not write the above. It read the code and the promises, and built none of these options.

The entry claims a little too much. The manual names only `status`, but it does say that a catalog with too few storage nodes still reads. So a fix is possible, at the price of that promise.

| Rule | What it leaves or breaks |
|---|---|
| Every read but `status` needs enough storage nodes to vouch | Safe, but no `ls`, `show` or `job ls` in the outage in which they are most needed |
| The same, only until they have once vouched since the node's start | It would pass this case. It breaks that promise after a power cut, and leaves a voter that was only cut off |
| One storage node's word is enough | It breaks it only when all are down, but a restore need not have reached that one |

Neither of the last two makes the answers right, and the first takes away something that 0.8.0 promised in order to end something that it documented. None was built.
