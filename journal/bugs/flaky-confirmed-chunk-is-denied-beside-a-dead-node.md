# A confirmed chunk was denied beside a dead node

**Found by** a study of crowded runs by a model. In one run of five of `a_dead_node_is_replaced_and_let_back_in`, `have` denied 4 of 20 chunks that had been confirmed.

**Cause.** A chunk's two copies were on a dead node and a slow one, and the third owner had none yet. After a second of the slow node's silence, the look-up took the word of those that lacked it.

**It is no loss.** A no from `have` only makes the caller store the chunk again, and giving data up takes a proof from every node. But the caller may be a transfer, and the chunk then crosses twice.

**Fix.** A holder that the catalog calls up is overruled only after 4 s of silence, unless two owners have said no.

**Test.** `a_writer_is_not_told_no_while_one_copy_is_down_and_the_other_is_slow` pauses the second node for 2 s.

**Cost.** When a second owner of a partition is paused or cut off, imports and transfers wait for up to 4 s once, where they waited 1 s.

<!-- area: storage -->
