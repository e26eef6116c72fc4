# Holes as a second map

## The problem

A flock is launched before its data has crossed. If the source was then lost, a read of the rest waited for ever, and no snapshot, copy or
export could finish, so the guests' flushed writes could not be got out. The case `loss-source-lost-while-flock-arrives` showed it, and was
called unfixable because it asked for bytes that had never left the source. What can be had is everything else.

Three things make it hard. A page of the map may be missing, and not only chunks. A guest may have written one sector of a missing block.
And the source may come back, after more writes, copies and collections.

## The options

Only the third was built. The counts for the others come from reading the code, so they are estimates.

| | Maps stay as they are, and pins say "may lack chunks" | A new kind of entry in pages | A second map beside the root |
|---|---|---|---|
| Page formats that change | 2, for the written sector | 4: leaf, branch, patch, top | None |
| Walks that must learn of holes | Collection, `verify`, the link's sweep, staging and estimate, export | Every reader of extents: about 40 files | Reads, folds and export |
| A read fails at once | Only while every storage node answers, since each read needs a proof | Yes | Yes |
| A later loss is told from a hole | No | Yes | Yes |
| Seals, and so cheap repeat copies | Never again for that disk | Yes | Yes |
| Filling | Free: the chunks just appear | Rewrites roots | Rewrites roots |

The first looked simplest, because filling is free. It lost because it weakens the one rule that collection and transfers rest on, that a
committed root is whole, and it needs a format change for the sector anyway.

## The design

`Root::holes` names a *mask*: an ordinary map of the same length, whose bytes are 255 where the disk's are missing. A missing block is a slice of one
constant chunk, and a missing branch is one constant page for each level, so a terabyte of holes costs five chunks. A block with a written sector gets a
chunk of its own. The disk's own map has zeros in the holes. Both are whole, so collection changed by one line, and the link's walk not at all.

A flat list of ranges was the first idea for the mask. A repeat move that lacks 3% of a terabyte in scattered blocks would have 8 million ranges, or 128 MB
to rewrite at each fold. A map rewrites one leaf.

Holes keep no fingerprints of their own. Bytes never move on a disk, so the root that was salvaged, the *origin*, says what belongs at each offset.
Filling lets the origin show through the mask, and so cannot touch a later write.

## Wrong guesses

- **The origin as the source sent it.** It is smaller, and the source has every page. But if a chunk that a guest wrote is lost here too, filling would
  put the older bytes there: a wrong answer. So the origin is the root with the guests' writes, and carries the few pages that only this site had.
- **An origin needs only its own map's pages.** The origin of a second salvage has a mask, which a guest's writes change too. Collection took those pages, and
  then no source could fill anything. The origin now carries them, and counts a partly written block as wholly missing, so that it needs no chunk that only this site had.
- **A salvaged snapshot can simply keep its id.** A copy commits over a snapshot of the same id, so sending it to the returned source would have replaced the only
  whole one. `put_snapshot` now keeps the record with fewer holes.
- **A filled block can always be cut afresh.** The last block of a disk of odd length then had a new chunk, and an untouched disk did not get its old root back.
  The test of that caught it.
- **One quick question tells whether the source is there.** On a full 4 Mbit/s link, `salvage` gave up a healthy source in one run of seven. It now asks for 10 s.
- **An NBD error is an error in the guest.** Every test through NBD passed, and then the agent's QEMU turned out to have `rerror=stop`: by the code, a guest that met
  a hole would be paused, resumed and paused for ever. The policy cannot be set on a running device, and QEMU tells only `ENOSPC` apart. So it is
  now `rerror=enospc`, and the agent answers `ENOSPC` to its own guest for every failed read but a hole. QEMU's own `EIO` after the
  reconnect delay would now reach the guest, so that delay went from a day to ten years.

## A measurement

One run of a development build, on three storage nodes a site, with the machine at a load of 70. A disk of 1 GiB had almost nothing at the destination, and a client
wrote 30 to 40 MiB/s throughout, with a sector in a hole after each MiB. `salvage` took 3.0 s. Filling the disk and its snapshot took 18 s, and every byte was then right.
The worry had been that the writer's folds would keep either from committing. Nothing guarantees against that, but a second try looks only at what the fold wrote.

## What stays

The `-aside-` flocks. `restore` makes one when a node that is out of reach may have a block, which is exactly when a salvage must refuse. `promote --force`
must work in that state too.

## One mender

Filling needed chunks by fingerprint under the link's cap. There were two menders: one pulled whole maps and watched the pull for stalls with two timers, and
one borrowed chunks outside the cap. Both, and filling, now ask a site which chunks it has, and put those in the link's own queue as bulk.
The price is that mended chunks are no longer coded against a like disk.
