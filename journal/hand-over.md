# The hand-over

Two catalogs must agree on who writes a flock, over a link that loses, delays and repeats messages, while
the node that runs the job at either end may die. An operator may also overrule both.

## Design

The source repeats its state (*offer*, *take*, *withdraw*) and the destination answers with its own
(*expected*, *taken*, *refused*). There are no steps to resume: any letter can be sent again by any runner.
A letter names what it is waiting for and the destination holds its answer until then, so the offer's
answer can already say "staged" and the hand-over's "launched". That makes two round trips in all.

Considered on paper and not built:

- **Hand over with the first letter.** It saves 80 ms for a stopped flock, but a cut link or a refusal would
  then leave a flock given away that never needed to be.
- **A lease, with the source resuming after a timeout.** It would bring a flock back during a cut, but only
  if clocks are trusted. The model finds two writers at once (`ResumeUnheard`).
- **One counter for moves and promotions.** A site is promoted exactly when it may have missed moves, so
  its counter could lose. Terms compare promotions first.

What can be done without a clock in the safety argument is to shrink the window. The source keeps asking
while its guests shut down, and if the link has gone by the time they are off, it starts them again instead
of handing over.

## What the search found

The model drives `handover.rs` itself. Messages are never removed from the network, so loss, delay,
repetition and stale runners are all one case.

| Search | States |
|---|---|
| Two moves | 646,995 |
| One move and two promotions | 67,828 |

Two moves with a promotion is in the test file, ignored, and has not been run to its end.

Pruning was reasoned out beforehand, and the model confirms that both guards are needed. A destination
that prunes *taken* too early answers a repeated hand-over with *refused*, so it prunes only after the source
has said that it is through. One that prunes *refused* can be sent the whole move again by late letters, so
it keeps the creation time of the newest job that it has pruned and refuses anything older. That compares
the source's timestamps only with each other, and a wrong clock can only refuse a good job.

The search found one real fault, 18 steps deep. East hands over but the letter is delayed. East is then
promoted and tells west, which agrees. An operator deletes west's copy, and with it the record of the
promotion. The delayed offer and hand-over now arrive, and west becomes a second writer. The wrong guess
was that a site with no flock has nothing to remember. A site now keeps the term of any flock that was ever
promoted, even after deleting it.

## What the model does not cover

Three sites, and a catalog restored from a backup. The latter is a site that forgets what it has given
away, so its flocks are held until every paired site has answered. A test covers that.

A promotion at a destination whose flock is still arriving was missed at first. Its disks cannot be folded
without the lost source's pages, so they can be neither stopped nor saved. They are set aside as a flock of
their own, journal and all.

## A real database

A Debian guest with PostgreSQL ran pgbench beside a client that printed each numbered insert once it was
confirmed, under software emulation, over 80 ms and 50 Mbit/s. One run:

| Move | Last confirmed | Rows after the move | `downtime_s` | Link bytes for 1.15 GB |
|---|---|---|---|---|
| To an empty site, with `--force` | 465 | 1 to 466 | 0.7 | 294 MB |
| Back, with a clean shutdown | 750 | 1 to 751 | 10.7 | 0.64 MB |
