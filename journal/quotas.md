# Quotas that hold on every path and hold nothing up

One project had imported 33 TB unchallenged. A quota has three demands that pull apart: it must hold against racing
requests, it must cost nothing in a project of 2,000 flocks, and it must never delay a hand-over or a deletion.

## Where usage comes from

About fifty places save a flock, and commands were being added while this was written. Asking each to adjust a counter
would have missed some. So usage is a plain function of a flock's or a job's record, and `Flocks::transact` compares the
records that a transaction read with those it wrote. Every command's transaction is checked by default. Changes to running
VMs were written afterwards, contain no word about quotas, and are held to them.

## How a check learns the total

| Design | Outcome |
|---|---|
| List the project's flocks in each check ([the patch](quotas/list-every-flock.patch)) | Exact, and the least code. Its cost grows with the project, and it conflicts with every change to any of the project's flocks |
| One total that every transaction updates | Not built. Transactions are optimistic, so a long hand-over would lose to each short snapshot of a neighbouring flock, with the guests stopped |
| **Every transaction appends a posting, and only checks fold them into the total** | A posting has a key of its own and reads no total, so it cannot conflict with other work. Two checks both write the total, so one runs again |

`bench/quotas.sh`, with the data in memory, on a busy machine. A 1 MiB import, as the median of 21, and one run of 200:

| Milliseconds | Empty project | 2,000 flocks | 200 imports, 32 at a time |
|---|--:|--:|--:|
| Before quotas and the audit log | 46.8 | 47.1 | 1,013 |
| Postings, with no quota set | 51.0 | 50.0 | 947 |
| Postings, with a quota | 50.1 | 51.4 | 2,122 |
| Listing, with a quota (a later build) | 51.5 | 98.1 | 68,481 |

Listing doubles a lone import. In a burst each import makes all the others list again, and the project manages three a second.

With postings, the checks of one project take turns, so a burst runs at about 95 imports a second instead of 210. Handing each link node
a share of the quota would lift that. It was not built, since a project near its quota would then be refused while it had
room. The first version also let early checks, such as the one before an upload, write the total. They keep no room, so now
they only read. Its burst was 2.0 times slower with a quota, against 2.2 now, on a machine that was busier: no gain shows.

## What was easy to get wrong

- **Setting a quota cannot count in the same transaction.** A change that commits between the count and the quota sees no
  quota and posts nothing. So the total is deleted with the setting, and counted afterwards.
- **A scan does not see its own transaction's deletions.** A schedule checks twice in one turn, and would have folded the
  same postings twice.
- **Failed moves were a way round.** A move's snapshots are exempt, so that a full project can leave, and those of a failed
  move stay. A flock that has such a snapshot now needs room for one more.
- **The early check of an import** took three totals, and got additions wrong. [Plans](import-plans.md) replaced it.

## What is counted

CPUs and memory count for every VM that lives at the site. Counting only running ones would let a quota refuse the restart
after a host's failure, or after a refused hand-over. A destination keeps room from the first offer, in the flock's own
record, so the hand-over needs no check.

Disk size is what a customer is sold, and is known without reading a map. Stored bytes are shared between projects, so a
project's figure would fall when a neighbour stored the same data, and reveal that.

## Uploads that are never committed

At first an upload counted only at its commit. The command line gave its totals and was refused early, but a client of the API
that gave none could keep imports open and fill the site.

| Design | Outcome |
|---|---|
| Reserve the declared totals, and refuse an upload past them | Not built. Clients of 0.5.0 declare nothing. A killed client would keep its reservation for an hour, and so block the repeat that resumes it. An update reserves nothing, since it adds no disk |
| Add uploads to the ledger as disk size | Not built. An update in a full project would be refused, and every batch of pages would take its turn at the project's total |
| End the project's oldest open import to make room | Not built. Nobody would wait for a dead client, but a script that loops would never be stopped or told |
| **Count what each node pins for each import, and refuse once a project's counts pass twice its disk quota** | The count rides on the transaction that already pins the pages, and the sum is read without conflict |

The count is of blocks that are not zero, whether or not the site had them, so a refusal says nothing of a neighbour's data.
Once the quota would not do: kernels are uploaded too, a request that is sent again counts again, and a killed import stays open
beside its repeat. Pages are stored before they are pinned, so the request that crosses the limit succeeds and the next is refused.
Refusing that one would have stored its data all the same.

## Limits

- An import that is aborted, or a flock that is deleted, leaves its data until collection. A project that repeats this makes
  garbage as fast as it can upload, as does a guest that keeps overwriting its disk.
- A copy that arrived under 0.5.0 counts the bytes that are not zero, because its entry has no size.
- A link node of 0.5.0 neither checks nor posts. Each total is counted afresh every quarter of an hour.
