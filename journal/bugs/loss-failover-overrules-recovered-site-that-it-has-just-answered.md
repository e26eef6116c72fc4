# A failover overrules a recovered site that it has just answered

Found by a tester (a model).

**The promise.** If the lost site returns after the command was given, the failover takes no further flock (F6), and a disk has one writer (P7).

**How it showed.** East is down when `site failover` is given. It has lost two voters of three, and comes back by `site recover`, behind a firewall
that drops calls to its WAN port. Its `confirm` job asks west, which says that it has not taken the flock, and `launch` works. Seconds later the
failover promotes the flock and is `done`. Both sites confirm writes for as long as the firewall stays, and east's `status` has no problem. 3 of 3 runs.
If east returns without a recovery, the failover is refused with "site east is up again".

**The cause.** West counts a return only in `Compare { is_back }` (`flock/src/homes/terms.rs`). `compare` sends one call for each chunk of
`known()`, and that leaves out every restored flock. So a recovered or restored home that holds no copies has no terms, sends no call at all, and
`ask_partners` (`comeback.rs`) still notes the partner as heard. The census of the `confirm` job then reaches west, but `inquiry::answer` does not call `vigil::note_return`.

**Where else to look.** The same empty list lets a site clear `unheard` with the link cut. A census that got its answers before an outage, and commits
after it, then makes a flock live that nobody has asked about since. A recovery that takes under 7 s counts no outage at all, and so sends no `is_back` even with terms.
A plain `promote` and `take_back` at the site that was called lost also take a census without ending the word.

**Fix.** A returning site always sends one `Compare`, also an empty one. The second round of any census but a failover's counts as its site's return too. That costs the answering site one more commit for each restored flock.

**Test.** The case of this name.
