# A damaged source freed what a full site had yet to fetch

Found by a tester (a model) of the [needs](../needs.md). It had lost one block, and freed the whole flock.

**Cause.** A pass whose fetches had failed counted as one that found no more.

**Fix.** A pass counts so only if each site has denied every chunk that did not come.

**Test.** `cases/storage/loss-damaged-source-frees-what-full-site-has-yet-to-fetch.py`.

**Cost.** One more question for each batch that leaves something unfetched.
