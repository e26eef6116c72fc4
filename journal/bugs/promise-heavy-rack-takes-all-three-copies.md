# A heavy rack took all three copies

Found by a tester, a model.

**How it showed.** With seven of nine equal nodes in one rack, a snapshot could not be read while that rack was down. The manual said
that a rack takes two copies at most.

**Cause.** A rack's limit followed its weight alone, and reached three at three quarters of the site's.

**Fix.** The limit is two while there is another rack. That gives the others a third of all copies whatever their weight, so the
planner looks every 10 s at how full this makes them. Over three quarters it goes back to the weights, and under half to the limit.
Which holds is read from the layout's table, so no record changed.

**Test.** `cases/storage/promise-heavy-rack-takes-all-three-copies.py`, `cases/storage/promise-small-rack-is-not-overfilled.py` and
`a_heavy_rack_keeps_two_copies_at_most_or_else_its_share`.

**Not taken.** A fixed limit. The first node of a second rack would be given a third of the site, fill, and hold the move open for good.

**Cost.** In such a site shares follow weights only once it is full enough, and data moves at each change and once after the upgrade.
If the other racks cannot hold one copy of everything, no placement keeps both rules.
