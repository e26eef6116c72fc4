# Locks

In a model's study of the operator's work, one project token at a flock's home cut its standby's history from 100 snapshots to 1 in a second,
with `protect --keep-last 1`. The standby audited nothing. [The manual](../docs/locks.md) says what locks now promise.

## Choices

The options against were weighed by reasoning, and not built, except where a draft is named.

| Question | Chosen | Against |
|---|---|---|
| What ends a lock | A counter in the catalog, which one link node advances by monotonic time. It costs a commit a second once a site has had a lock | A date, which a stepped clock passes. A counter in each node, which a restart loses |
| A project's lock | Worked out from its periods and when each snapshot came, so setting it writes one record | Rewriting every flock |
| Enforcement | `seal` fails any transaction that loses a locked entry. It costs two joined reads when a transaction adds or drops a snapshot, and a third under a lock | A check in each command, which the next command forgets |
| Where a snapshot's own lock is | In a small table that every node mirrors to its folder. Two versions merge by taking the longer | In the flock's record, as first drafted. A restored backup then forgot it |
| Shortening | The old period covers new snapshots too, until it has run out | The draft gave new ones the shorter lock at once. A thief could then lift a lock of 14 days, wait 13, and leave only the oldest day |

## What the draft had missed

- The ticking clock makes every log newer than every backup, so `site restore` would always have asked for `--force`. It now overlooks that record.
- An admin's token could destroy the data without deleting anything, by removing storage nodes with `--force`. A running one is now refused.
- A partner could replace a whole snapshot by sending other contents under its id. That is wrong with or without a lock, so it is not the locks' job.
- A longer lock kept the start of the one before, so raising 1 day to 30 left older snapshots unlocked. A model that tested the first version found that.

## Left open

- A long lock on a short schedule reaches `SNAPSHOTS_MAX`, and protection then stops. A thief at the home can cause that, though he deletes nothing.
  Refusing such a lock would let him keep the standby's admin from setting any.
- A damaged snapshot cannot be deleted while it is locked, and a damaged map stopped collection until [0.9.0](shelter.md). Damage can be passing, so it lifts no lock.
- Each link node checks only its own maximum.
- Any node can write the catalog. Roles in certificates would close that.

**Tests.** The cases whose names begin with `promise-lock`.
