# Accounting for every flock

**The problem.** In 0.9.0 a failover's dry run said "Ready." beside three running flocks that would have been lost, and a failback said "done" having
returned one flock of five. Each command listed flocks in its own way, from this site's records alone, and a standby has no record of a flock that
never reached it. Eight scripts showed forms of this. Options that lost were reasoned through and not built, unless a line says otherwise.

## How a standby learns the names

| Option | Verdict |
|---|---|
| The dry run asks the home | The real failover cannot, since the home is dead by then |
| A notice for each flock, as bulletins go | One commit at each site for each flock, and a new pairing or a restore sends 1,000. A lost notice is never found out |
| The standby polls | It sends while nothing changes, and is a period behind |
| The home watches the table of flocks | It would decode every flock's whole record at every snapshot and copy |
| **Pages with digests, sent when a mark changes** | Chosen |

A transaction that changes a flock's name, term, priority, standby or running state also writes one mark, without reading it. Snapshots and copies do not.
One link node waits for that mark, and sends those of 64 pages whose digests differ from what the partner holds: one call and one commit, for any number of
changes within 100 ms. A standby asks with the same digests after a restore or a pairing, and before `status` and a dry run. It also asks every ten minutes,
beside the recap that was there already. An answer of "no change" commits nothing.

**Order without versions.** A counter would go back with a restore, and a blind write cannot count. So the partner's copy has a random stamp. The home reads
its flocks only after it has seen the stamp, and the partner stores pages only under that stamp. Whatever is stored was therefore read after whatever it replaces.

**A wrong first draft.** The home skipped the call if nothing differed from the partner's last answer. But the partner may have asked in between, and so hold a
flock that has since been deleted. Now a changed mark always makes a call, which also renews the stamp.

**What stays open.** A flock that is made during a cut, or in the moment before its site dies, is not known. Making an import wait for the partner would stop
all imports at every cut. If a site has never sent its list, the dry run is not ready. The failover itself only says so, since nothing could end that refusal.

## One list

`protect/candidates.rs` joins that list with this site's records, and `model/failover.rs` says what each flock needs. The failover, its dry run, the readiness
check and `status` all read it. The failover reads it again after its 8 s wait and before it ends. It also calls off moves to the lost site: waiting for them would
hand running flocks to a dead site, only to promote them again.

## When `status` is not `ok`

| Option | Verdict |
|---|---|
| Whenever a paired site has an unprotected flock | A pair that only moves flocks would be `degraded` for good, which hides real faults and hangs every script that waits for `ok`. A third partner would be degraded by flocks that are none of its business |
| Never, with only a list | A forgotten flock raises no alert |
| **Once the home protects any flock** | Chosen. From then on each flock needs a standby or `protect --off`. The list is always there, and a failover and its dry run never depend on this |

`protect --off` needed a flag of its own, since a promotion and an unpairing also leave a schedule with no rule.

A copy that was made by hand has no interval to be late by. The dry run shows its age and says that nothing renews it, and after five minutes it is not ready.
The figure is a judgement: long enough to copy and then check, and shorter than the 625 s that a "ready" flock once lost.

## The way back

0.9.0 cut a flock's list of earlier sites wherever any plan returned it, so a failover to a site that had once been evacuated left nothing to fail back.
The two histories "a failover brought it home" and "a failover took it from its new home" are the same records, so no rule can tell them apart. Now only a failback
cuts the list. The cost is that a failback also returns a flock whose first home is here, which its dry run shows. The flocks that it leaves are listed apart from
`flocks`, so that totals and programs which read those rows mean what they did.

## One admission

The dry run counted shared data once only if everything then fitted, and the run never did. A search for the flocks that fit, in the dry run alone, had been
undone: the run held back other flocks than the search had named, and one failed that the dry run had passed, in 9 runs of 9.

| Option | Verdict |
|---|---|
| Measure what each flock adds to those before it | Exact, but 200 estimates of up to 200 flocks each, also where room is plentiful |
| That search by halving, in both | It knows only room. Turnover would need a second one, and a flock that a quota refuses would still count |
| **Add up, and measure only when a flock would be refused** | Chosen. One pass serves quotas, turnover and room, and measures nothing while the plain sum fits |

A transfer reserves all that the site lacks, so flocks that fit only by sharing cannot start together. They are deferred, and weighed again once the others have
crossed.

**A wrong guess** was that a turnover needs no such order, since the real sum never passes the foreseen one. But it is checked as each transfer begins. On a busy machine
0.9.0 failed a clone in the new case that its dry run had passed, most likely because a later, large flock had overtaken it. So a flock that would take its project past the
turnover is deferred too.

After 10 s of measuring the rest count in full, so a dry run of very many flocks at a nearly full site can name more than then fail.
