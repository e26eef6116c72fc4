# A full node sweeps before it has caught up

## The problem

A storage node that restarted while full stayed "catching up", never swept, and so stayed full after deletions. The checker met it in
two runs of two, with `checker/run.sh BINARY --only fill --seconds 120 --patience 60`. A node could sweep only once it had pulled every
partition from each other owner, and a pull failed at the first chunk that did not fit. A site that has filled has many such chunks,
since the third copy of a write is the one that may be refused.

## Why the rule was there

Nothing said. The model had the rule, but no case that needed it: its promise was "two copies, or one while a lost disk catches up",
which excuses anything that such a node deletes. The reason is a disk that was rolled back. It has an old copy with an old stamp, it has
forgotten that it confirmed that copy to a writer, and it would sweep one of the only two. So the rule needs the peers' *stamps*, and
none of their chunks, since a node cannot delete what it lacks.

The promise is now stricter: only a chunk that the disk came back *without* may be down to one copy. With that, a node that sweeps on its
old stamps fails the check, and one that has taken only stamps passes.

## Options

- **Sweep regardless.** One line, and the stricter model finds the lost copy.
- **Let repair use the store's slack.** It is an eighth of a small disk and a hundredth of a large one, and a node can have missed more than that.
- **Two passes, stamps first.** Simple, but every restart would list each differing partition twice, and on a busy site they all differ.
- **One pass that goes on without chunks.** Chosen. When a fetch fails, for whatever reason, the pull still merges the rest of the listing.
  The partition then lags in chunks alone: the node may sweep it, and its "no" still does not count. Later tries stop at the first failure,
  so a node that stays full does not list its index every two seconds.

A chunk that is fetched after the stamps were taken may come from a peer with an older stamp, and be swept again. The model has that step.
It is safe because the pull from the peer with the newer stamp is still due.

## What went wrong

- The first model compared with one peer at a time, and could fetch any chunk at each step. It had not finished after 20 processor minutes.
  Taking all stamps in one step and fetching once gives 1,483,703 states with two cycles.
- The first cluster test found its nodes caught up. Its garbage was old enough for repair to skip, so nothing needed room.

## Result

The same checker command passed, with seven fills, in each of which every storage node of the full site was killed and restarted.

A node still does not sweep while an owner that it has not compared with since its own start is down. That ends when the owner returns or is replaced.

## A repair kept a deleted snapshot's pages

A test of damaged maps found 21 kB left two cycles after the deletion, and had been loosened to allow it. The repair that was asking the paired
site for the lost page had a hold. Letting collection overtake that hold changed nothing: the cycle that failed on the damage left its generation
to the next, so the hold never became old enough. A repair now opens no hold. The snapshot's pin keeps what it stores, and it commits nothing,
which is the model's writer whose hold was taken. That alone passed six runs of seven: nodes stamp every write at the running cycle's bound, so a walk
that went on kept the pages fresh. A repair now also ends when its snapshot is deleted. The test requires zero bytes again, and passed 22 runs of 22.
