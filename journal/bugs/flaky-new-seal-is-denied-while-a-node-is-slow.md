# A new seal is denied while a node is slow

`clones_that_follow_their_elder_send_only_what_it_lacks` once found no seal after its pull, on a starved machine. The cause was found by reading, and the failure was not repeated.

**Cause.** A seal is confirmed by two nodes, and the third copy may still be on its way. A look-up asks all three. If the third said no, and one of the other two took over 10 ms,
the look-up said no without waiting for it. No caller takes that for proof, but each wrong no makes a walk longer, just when the nodes are busiest.

**Fix.** It waits for a slow node whose answer could make the quorum, until that node has been silent for a second.

**Test.** `a_probe_waits_for_a_slow_holder_only_if_that_could_make_its_quorum`. A second of silence still gives a wrong no, so the link's tests now read the nodes' stores, and require the seal on two of them at once.

**Cost.** When a node pauses, a look-up on which the other two disagree waits up to a second.

<!-- area: storage -->
