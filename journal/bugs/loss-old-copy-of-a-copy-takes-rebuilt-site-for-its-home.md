# An earlier release's copy of a copy took a rebuilt site for its home

**Cause.** Up to 0.7.0 a term came with only its home's name. A rebuilt site of that name then passed for the home, and a plain `promote` made a second writer if the lost home had moved the flock on.

**Fix.** `Flock::knows_home` is false in the records of those releases. Such a copy counts a home of unknown authority among the lost, and passes that on with its term, so `promote` needs `--force`. It does not if a later letter has brought the authority, or if the site has met no other site.

**Cost.** Among three or more upgraded sites, a true home that has deleted its flock may be doubted too.

**Rejected, unbuilt.** Marking copies at `site pair` would miss a rebuilt site that 0.7.0 had paired. Doubting every old copy would break a plain `promote` between two sites.

**Wrong guess.** The first fix trusted a copy whose snapshots were shared with the home alone. But so are those of a copy that was sent to the rebuilt site, and that its sender has since deleted.

**Test.** `a_copy_that_an_earlier_release_made_of_a_copy_takes_no_site_for_its_home`.

<!-- area: homes -->
