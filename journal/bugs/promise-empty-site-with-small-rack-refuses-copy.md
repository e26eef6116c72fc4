# An empty site with a small rack refused a copy

Found by a tester, a model. The fix of `promise-heavy-rack-takes-all-three-copies` caused it.

**Cause.** Room was judged by the small rack's raised share, which is lowered only once data has filled it.

**Fix.** In a site with a heavy rack, room is judged by the shares that the weights give.

**Test.** `cases/storage/promise-empty-site-with-small-rack-refuses-copy.py`.

**Cost.** A fast copy can fill the small rack before the layout has changed. The site is degraded until it has.
