# Protection by default

## The problem

Protecting a site took one command for each flock, and a flock that was made later had none. A guest whose agent was silent got no snapshots at all.

## Where a project's schedule lives

Options were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| The scheduler reads the project's record when the flock has none | Every reader of a schedule, at both sites, would need the same fallback. The standby would need the project's record, with its own versions and fencing |
| The command writes every flock's schedule in one transaction | It conflicts with every turn of 1,000 flocks, and does nothing for later flocks |
| **The project's choice is copied into each flock's plan, marked as inherited** | A plan already follows moves and promotions, is fenced by terms, and is all that the scheduler, the inventory and a failover read |

One pure function says whether a flock is owed its project's plan. A new flock gets it in the transaction that makes it, so an import is never
without. That costs one read. All others get it from a pass that the command runs, and that one link node repeats whenever a flock may have come.
The pass keeps no state but the project's record, so it finishes a command that was cut off. Hand-overs and promotions do not wait for it.

With 300 stopped flocks of one 1 MiB disk, all alike, `project set --protect` returned in 3.6 s, and every first copy was complete after 5.6 s. Narrowing
the rules, with both sites counted, took 2.0 s. That was one run of the developers' build on a busy machine, with three nodes a site and 80 ms between them.

## Who may lose what

A project's rule reaches flocks that nobody was asked about: one that moves in, or comes back. So the record lists the flocks that the command counted, until it has reached them.
Only those lose snapshots, or lose their schedule to `off`. Any other [spares](narrower-rules.md) its history, and keeps the schedule that it came with if the project has none.

The first design had a version and a site's name in each plan, so that `off` would end only what this site had given. That needed every promoted flock's plan to be
rewritten during a failover, or `off` at the new home did nothing. The list does both jobs, and a failover with equal rules rewrites no plan.

## After a failover

| Option | Why not, or why |
|---|---|
| Set the project at both sites, as with quotas | Flocks that are made during a disaster have no schedule if that was forgotten |
| Send the setting to the standby | That would protect the standby's own flocks of the project before any failover, by another site's word |
| Adopt it for good at the first failover | It goes stale, and at the next failover would replace the home's newer rules |
| **Borrow it from displaced flocks, for as long as they are here** | Chosen. It is derived from records that are there anyway, goes only to flocks with no choice, and ends with the failback |

An unpairing lifts the schedules that name that site, as it ends the flocks' own. Otherwise copies would start by themselves to a later site of that name.

## A guest that cannot be frozen

The schedule's cut goes on, with the other guests frozen, and the label says so at every site. A second, plain cut after the failure was the other way.
It would have lost the other guests' freeze for one silent agent. A silent agent still costs each turn 5 s.

Two cases used a silent agent to make a schedule's try fail slowly. They now add a full quota, which fails the try after the same 5 s.

## Tests

The simulation's `project_schedules` only records each choice, so the pass has to do the rest under crashes and partitions. Its first run failed at the very end:
the clean-up deleted east's copies while west's schedules were on, and they were sent again, as they should be. The scenario now ends the schedules first.
