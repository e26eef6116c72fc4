# Bounding what a project stores and deletes

**Problem.** Quotas count the sizes of disks, and deleted data stays for two cycles. [Imports were bounded](bugs/promise-project-fills-the-site-with-deleted-data.md),
and copies and guests' writes were not. Under a quota of 8 MiB, 27 overwrites filled a site of 256 MiB.

**Design.** All three count toward one figure. While that is over twice the quota, and over the site's room, the project is held back. A site with room holds nobody back.

| Question | Chosen | Lost |
|---|---|---|
| What a transfer counts | The bytes that landed, also if it is cancelled. No error shows the figure, since it tells what others store | Its logical size, which would stop honest schedules |
| When a transfer is refused | At admission only | At later rounds, since an admitted move has been promised its room |
| Where writes are counted | At the host, as they come | At the fold, which knows no project. It would count a block that is rewritten between folds only once |
| What happens to a write | It waits before it is journalled | `ENOSPC`, which pauses the guest, and a quota never stops one. Refusing the fold, which strands confirmed writes |
| Who decides | Each host, after each 64th of the quota or 4 MiB | A link node's timer, which costs an idle site work and comes too late for a small one |

With this the fourteenth overwrite was slowed, another project could import, and after collection the disk was fast again.

**Cost.** A project's writes at one host wait for each report, for at most 0.5 s. Each transfer's progress costs a read of the catalog. Neither was timed.

**Left.** Slowed guests still write the quota in 15 minutes, and at least 128 KiB/s, at each host. So they can fill a site whose collection has stopped, or from very many hosts.
The later rounds of an admitted move are counted and not refused. A refusal tells a project, roughly and on a nearly full site, how much of its data was new there.
