# Room for journals

## The problem

Only a fold frees a journal, and a fold stores chunks. Chunks stopped at the store's slack, while journals went on to the last byte.
So [they could fill a site for good](bugs/hang-folded-journals-fill-site-for-good.md).

## Options

Only the last was built.

| Option | Why it lost |
|---|---|
| Short segments everywhere | Each costs a commit of the catalog, and enough guests still fill the room |
| Stop journals above the slack | A site that is full of chunks would refuse guests' writes at once |
| Let only folds use the slack | Every put would have to say whose it is, and folds could take the room of collection |
| **Count journals as part of the slack, and shorten them as room runs out** | An import can use the room that this leaves, until it is deleted |

Journals stop at half of the slack, and chunks may then go down to a quarter. Once journals have a third of their room, a node closes each segment at its share of the rest, from 512 KiB to 16 MiB.
A node that is full all the same, as 0.8.0 may have left it, punches the folded parts out of its segments.
If it starts with less than that quarter, and its journals take more than the slack, chunks may use half of what there is.

## Cost

A `statvfs` for each 64 KiB appended. While room is short, a writer pauses for a new segment that often, and a catalog backup finds its journal gone sooner.
