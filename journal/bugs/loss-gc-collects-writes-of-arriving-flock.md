# Collection deleted an arriving flock's writes

Found by the tester "record", a model. The two nodes with a new top page were down or behind. Three cycles then deleted flushed writes below that page from all three of their owners, which had no fault.

**Cause.** Under an arriving pin, every absent page was taken for one that had yet to cross. But the pin also covers the pages that folds have made here, and "absent" can be wrong while nodes are away.

**Fix.** The transfers' own pins are walked first, so every page of the source's that can be reached has been seen. An absent page that is met after that may be a fold's. It ends the cycle, unless all storage nodes are up and caught up, before and after a second search.

**Test.** The model has a fold's own data and a wrong "absent" (`a_fold_of_an_arriving_disk_is_out_of_reach`), and loses that data without the guard (`TakeAFoldForUnsent`). `an_absent_page_that_the_source_did_not_send_stops_the_sweep_while_a_node_is_down` is in `crates/collect/tests/cluster/promises.rs`.

**Not chosen.** Trusting an absence once every owner has denied it: after ten minutes the page has new owners, who all deny it. Treating every such absence as damage: a source's page is unseen whenever its parent has not been stored here, so a healthy site could stop collecting.

**Cost.** With a node down, a cycle can fail for a page that has merely not arrived. The walk has a new kind, which a storage node of 0.6.0 refuses. `hang-gc-fails-with-a-rack-down-and-a-copy-open` is the same place erring the other way, and stays open: skipping a page that cannot be searched for would let a transfer's own chunks go.
