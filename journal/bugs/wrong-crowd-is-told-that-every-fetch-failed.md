# A crowd of readers was told that every fetch had failed

Found by a model that ran `many_readers_get_a_chunk_after_the_first_goes_away` on an overloaded machine. In 2 runs of 150, a read
failed with "every fetch of chunk … has failed; check the link", though the link was sound.

**Cause.** Reads of one chunk at a link node wait on one trip. If another node has the claim, that trip ends with nothing, and only its own
reader learns who has it. The rest race for the next trip, and a reader that loses forgets any holder that it knew of. So a crowd used up its nine
rounds without passing over a dead or paused holder.

**Fix.** After two fruitless rounds a read asks for the claim itself. The storage node still grants it to only one.

**Test.** `a_crowd_gets_a_chunk_that_a_paused_node_has_claimed` failed 11 runs of 12 without the fix, and none of 60 with it.

**Wrong guess.** The 300 ms that a guest waits for its claim played no part in these failures.

**Cost.** Such a crowd sends a claim for each reader, where it sent one for each round. This was not measured.

<!-- area: storage -->
