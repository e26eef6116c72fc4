# A lagging voter and an empty one overruled a file that was set aside

Found by a tester, a model, as a gap in [the rule that such a voter abstains](loss-lagging-voter-overrules-set-aside-catalogs.md).

**Cause.** It still answered polls, so the other two opened their gates and were a majority.

**Fix.** It answers none until its own poll has succeeded. That needs no other gate to be open, so a site still restarts with one such voter.

**Test.** The case of this name, and `a_site_restarts_with_one_voters_file_unreadable`.

**Cost.** None beyond that rule's.
