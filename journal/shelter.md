# Collecting beside a lost page

## The problem

A page that no node has may name any chunk, so a cycle that meets one sweeps nothing. The operator mends or deletes the snapshot. A locked one cannot be
deleted, so one lost page could stop a site's collection for a year.

## The options

Only the last was built.

| Option | Why it lost |
|---|---|
| Sweep what lies below the page | The page may come back with a node's old disk, or from a partner that lacks some of its chunks |
| Sweep only chunks with late stamps | A stamp is when a chunk was last asked for, not when it was first stored. A later import raises that of a chunk which the page names |
| Keep the marks of the last cycle that walked the map | Exact, but nothing records which pins a cycle walked whole, and the snapshot may be newer than any cycle |
| One cycle marks every chunk that is stored | Chosen. The page can name no other |

## The design

That cycle is the *shelter*. Its marks count in every sweep until a cycle misses no page. Each node sends its chunks to all their keepers, twice under one layout, so
a chunk that is being handed over is not missed. Every storage node must take part.

A node without those marks sweeps nothing, as with any cycle's. So the shelter is taken anew when a node lacks them, and when the lost pages change.
Each time it takes in the garbage of the last two cycles.

It is used only while a damaged snapshot is locked. Otherwise `gc` fails as before, since deleting or mending the map frees more, and the operator should hear of it.
