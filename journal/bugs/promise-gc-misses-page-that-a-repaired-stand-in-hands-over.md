# A cycle could miss a page that a repaired stand-in handed over

Found by a model that extended `ballot_model.rs` to [the rule for pages that arrive during a cycle](hang-gc-fails-while-pages-arrive-with-a-node-down.md).
It was not seen on a cluster.

**How it showed.** An arriving page is on a slow owner and on a stand-in, whose copy goes bad. The other two owners and the stand-in deny it, and
those owners stand by that. Before the stand-in is asked, it is repaired and hands the page to them. It then has neither the page nor a record
of its loss, so the cycle takes the page for unsent and marks nothing below it.

**Cause.** The deniers answer at different moments, and a copy could move from one that had yet to answer to those that had.

**Fix.** They are all asked twice, the second time after every first answer. A stand-in deletes its copy only once every owner has one, so the owners then name it.

**Test.** `a_cycle_misses_no_page_of_which_a_copy_is_damaged_and_repaired`, which misses the page under the old rule (`AskDeniersOnce`).
The model restates this rule, so no test fails if the worker's second round is removed. A case would have to hold up one call to a node while that node's repair goes on.

**Cost.** One more call to each denier for each batch, and only if some node did not answer the search.

<!-- area: storage -->
