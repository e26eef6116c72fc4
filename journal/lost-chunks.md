# A loss voids every seal

## The problem

A seal says that everything below a page is durable, and a transfer or an import stops at it. In release 0.5.0 nothing
took a seal back. With every copy of one chunk spoilt, `copy`, a fresh `import` and `move --when complete` all succeeded
and left a damaged snapshot, and `status` said ok.

## Options

| Option | Built | Outcome |
|---|---|---|
| Unseal only the pages above the lost chunk | no | Nothing leads from a chunk to its parents. Finding them is a walk of every map, during which the seals still lie. Seals of deleted snapshots are under no pin, so the walk would miss them |
| Have every transfer look at each chunk | no | Gives up what makes a held base cost one look-up |
| Move the generation past every seal | yes | One catalog transaction. Writers already compare a seal's stamp with their hold's floor, so no storage node changes |

The price is that every transfer looks up each chunk until a collection cycle reseals the maps. I did not measure that at
scale. A job that began before the loss walks again before it commits.

Mending needed no new protocol: a link node pulls each broken root from a paired site as a transfer with no job.

## Who notices

At first only storage nodes (no good copy to repair from, or two owners emptied), `verify` and collection did. To look for
what that misses, I put all three nodes' stores back to a copy from before an import. No node is then empty or has a bad
copy. `export` failed and advised bringing back nodes that were all up, `copy` was still stalled after 25 s, and `status`
said ok through both.

The obvious fix was to let a reader void the seals. It fails in two ways, which I found by reasoning and did not build:

- A guest retries a lost block for ever. Each voiding makes every transfer walk again before it commits, so a few stuck
  guests would keep long transfers from ever ending. Voiding only while no damage is known stops that, but then one damaged
  snapshot that nobody removes hides every later loss.
- A source cannot tell a hole from a request for something that it never had, which is what a paired site's mending sends.

So a reader records only a *doubt* about a top page. The mending node checks the snapshots that have that page, and voids the
seals if one is newly damaged. A wrong or repeated doubt voids nothing.

My first version had the source doubt the disk that a request named. Its test never saw the damage: when a whole map is gone,
the request that fails is for the top page, by fingerprint, and names no disk.

`copy` and `move` now refuse what is known to be damaged. Before, they stalled for ever.

## What is left

Until something reads the chunk, a rollback of all its copies goes unseen, and an import of the same image trusts the seal.
