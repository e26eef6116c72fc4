# A false match of a block's hash sent a chunk twice

Found by the tester "link", a model. Of 32 chunks with a block whose hash equalled another's, 28 crossed again.

**Cause.** The hash had 3 bytes, so about one chunk in 50,000 was coded against a wrong block, and failed its check.

**Fix.** The hash has 6 bytes.

**Test.** `code::tests::a_block_is_not_taken_for_one_of_many_others`.

**Cost.** Requests carry 3 more bytes for each block that is offered as a basis. `link.wan.ask.v2` keeps its name, since
guests' reads use it during an upgrade. Between a node of 0.6.0 and a later one no hash matches, so such chunks cross
whole, once.

`cases/storage/promise-false-block-match-sends-chunk-twice.py` runs the whole path.
