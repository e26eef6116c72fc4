# The record of who did what

Nothing said which credential had deleted or moved a flock. The record has to be searchable from any link node, bounded,
complete after a crash, and free of secrets.

| Choice | Rejected | Why |
|---|---|---|
| In the catalog | A file on each link node | A search would need every node, and a lost node would lose its part |
| One layer around all control routes | A call in each command's transaction | That would be atomic, but a new route could forget it, and refusals and changes to the site have no such transaction |
| Written before the request is acted on, with the outcome added afterwards | One write at the end | A crash between the change and the entry would hide the change. Now it leaves the outcome `unknown` |
| A list of the keys whose text is kept | A list of secret keys | A new secret field would leak by default. Kernel command lines hold passwords, and errors quote requests, so neither is kept |
| The project whose credentials have the most entries loses its oldest | A plain ring | A read-only token can make 50,000 refused requests in half a minute, which would erase everyone's history |

Only the first write delays the request. An import is two requests, and took 3 to 4 ms more than [before](quotas.md), a
figure that includes the look-up of a quota.

One project made 64,000 refused requests in 28 s. The log then held 51,032 entries, none without its outcome, and began with
the site's own first enrolments. A search reads all of it, in 0.12 s for the whole command, so there is no index. A trim
follows one entry in 500 at random, which needs no counter to survive a restart.

Requests without a valid token are not recorded, since anyone could fill the log with them. Link nodes also log each entry,
for a collector that keeps more.

## A flood that hides its own author's deeds

Fair shares between projects left one hole: an operator could delete a flock, and then push that entry out in half a minute.
A log of bounded size that takes requests at any rate must lose something, so one of the two had to give.

| Design | Outcome |
|---|---|
| Fair shares between credentials | Not built. The entries that someone wants gone are their own |
| Thin out the densest hour, or the commonest kind of request | Not built. The deed can be done during the flood, and the flood made of deeds like it |
| A token bucket on each link node | Not built. With 32 link nodes and restarts, the log's size would have no useful bound |
| **Keep a week whatever its size, and refuse an author that makes over 10,000 entries in a day** | The trim already reads every entry, so it finds such an author and writes when the refusal ends. A request costs one more read |

An author is a project and a role. By project alone, a leaked read-only token could lock the operators out. By credential, a
project's admin could make new ones without end. The trim runs by chance, so a flood overshoots by 500 entries on average.
One author can hold about 75,000 entries. The site's own credentials are never refused, since a provider's own automation may
rightly be that busy, and so a site's admin or operator can still push out the entries of its own role.
[The first and last of each deed stay](bugs/promise-site-credential-floods-out-its-audit-entries.md).

## What a partner deletes

A standby prunes by its partner's rule, with no request of its own. An entry for each turn would be 96,000 a day for 1,000 flocks at 15 minutes, and would bury
the one that matters. So one record sums up a flock's day under one version of its schedule, in the transaction that deletes. A search merges that table with the requests.
