# A need outlasts its job

## The problem

Seven cases lost data because a source took the end of a job for the end of its destination's need. After a salvage or an unpairing, only an
ordinary snapshot kept the data, and `rm`, a restore or the filling of that snapshot's own holes took it away.

## The options

Only the last was built, so the others have no numbers.

| Option | Why it lost |
|---|---|
| Keep the job open until the holes are filled | `salvage` and `site unpair --force` promise to end it |
| Refuse `rm` of the sent snapshot | The manual allows it, and it may come before the salvage |
| The destination sends word when it is whole | Word that is lost to a restore or an unpairing leaks the space for good |
| Keep everything while the destination has any hole | Holes from a third site that is lost would keep it, and hold up an evacuation, for ever |
| A record with its own pin, and the source asks | Chosen. The answer is worked out from the roots that exist, so no deletion has to remember it |

The destination ties holes to their job with a small record under the origin's fingerprint, which every clone and snapshot carries.
Those records are never deleted, since holes can come back from another site.

## What a hole keeps

A pinned page must have all its children, so the pages that had arrived cannot simply be pinned. Collection tolerates gaps under an open transfer, but
borrowing that would make real damage there look like a hole. So they are stored as plain bytes inside the origin.

The first idea was to add them to the origin's list of pages. Leaves take about a thousandth of a disk, so a terabyte would have meant a gigabyte in memory,
read again for each batch of a filling. They lie in an annex instead, with an index of about 40 bytes a page. Whole leaves whose chunks must stay are spans of that annex too,
so collection, copies and `verify` needed no change.

## Holes that are passed on

A third site may be paired only with the site in the middle, whose filled maps have other pages than the origin names.

- Pinning each snapshot that was sent with holes lost: a schedule would pin one for every turn, for ever if the first source is gone.
- Filling from the partner's snapshot of the same id lost: that snapshot may be deleted, and it is right only for its own holes.
- The middle site keeps one stand-in for each origin and partner. It starts as all holes, so it is right for every root of that origin.

A stand-in must not take the bytes that a salvaged map keeps under its holes, since it has zeros there. It reads them through the origin, whose annex pins them.

## Wrong guesses

- **Giving a site up only harms that site.** One of the first eight random runs lost most of a disk. East sent a flock and deleted it, west salvaged it and
  moved it back, and east gave west up. That freed what east's own holes needed. Such a need now stays while the site has holes that another made.
  `SEED=3` shows it in `cases/moves/promise-holes-fill-after-random-moves-and-salvages.py`.
- **A need ends when its holes are filled.** They never are if the source has lost a chunk, which is a common reason to salvage, and a pin on a damaged map stops
  collection. So the other site says when a whole pass has gained nothing, and the need ends if a loss is then proven.

`cases/moves/promise-salvaged-guest-moves-live.py` made its lasting holes by deleting the flock at the source, which was one of these losses. It now gives the other site up
first, and asserts the same.

## What is left

- A source that heard of a salvage under 0.8.0 has no need for it. Those holes rely on the sent snapshot, as they did.
- A restore of the middle site can lose a stand-in that the third never heard of. The third site then needs the first source, or a new copy.
- If the middle site forgets or is given up while a third is silent, holes that it had passed on rely on the sent snapshot.
- The model has one transfer and two sites, with questions answered at once. It leaves out stand-ins and a restore of the destination.
