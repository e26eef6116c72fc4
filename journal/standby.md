# What a copy knows of its home

**The problem.** A failover by a shell loop started a stopped flock, since no copy said whether its flock
ran. A copy's cargo carries the launch mode, but only at the schedule's next turn, which may be an hour off.

**Options.** None was measured, and only the last was built.

| Option | Verdict |
|---|---|
| In each snapshot's cargo | A stop makes no snapshot, so the news waits a whole interval |
| Each command posts a notice | Launch, stop, move, promotion and `vm` commands must each remember to |
| `Flock::save` restates a versioned bulletin | Chosen: the change and its notice are one transaction |

While a job holds a
stopped flock, the last bulletin stands, so a flock whose home dies in a move still counts as running.

**Two wrong answers** came from an independent check. The bulletin listed stopped VMs, so a failover started one that had been
removed. It now lists those that run. And a notice is sent once, so a restored standby forgot launches and deletions. It now lists its copies to
each home. Taking a flock's absence there for a deletion was rejected, since a restored home lacks flocks too. A home keeps a small tombstone for good instead.

## Copies converge

**The problem.** Testers found six wrong answers with one cause. The term went in letters, the bulletin in a call of its own, and the plan with copies and
to a former standby. Each path missed some holder, or overtook another.

**The rule** is in `protect/spread.rs`. A transaction that changes a flock's term, bulletin, plan or holders posts a notice to each holder. The notice is one
letter with all four, as they are when it leaves. It is sent until it is answered, and the answer brings back whatever is later there.

Only the chosen options were built.

| Question | Option | Verdict |
|---|---|---|
| How is early news kept? | A live home stores later bulletins | Lost. The site would know that it is overruled, and write on |
| | The call answers "not yet" | Lost. It needs another letter to bring the term |
| | One letter, term first | Chosen |
| Who tells? | The home tells every paired site | Lost. Sites would hear of flocks that they never held, and a copy of a copy may not be paired with the home |
| | The home tells the holders | Lost for the second reason, and for a link that is cut between just those two |
| | Every holder passes on what is new to it | Chosen. With N sites a change takes up to (N-1)² letters, and still one with two |
| When is a hand-over news? | At once | Lost. It may be refused, and the letters would go during the guests' downtime |
| | Once it is answered | Chosen |

A term that is passed on can only fence. No site becomes a home by it, so [the census](census.md) still relays nothing.

My first version had every copy follow every term. In a chain of sites, two cases then failed: a plain `promote` was still refused, but asked for a pairing with a
site that the operator had never met. A copy now takes the bulletin and the plan of such a home, and not its term, unless a promotion made that.

Each site's notices have a task of their own. In one loop, a lost site's timeouts would delay the news for the others.
