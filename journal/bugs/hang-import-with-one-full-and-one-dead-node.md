# An import hung with one node full and one dead

Found by the tester "storage", a model.

**How it showed.** It failed after two minutes with "storage nodes keep losing chunk".

**Cause.** The page was on one owner and a stand-in. The full owner's "no" made it short of copies before any stand-in was asked.

**Fix.** If a holder has not answered, stand-ins are asked before a chunk is called short.

**Test.** The model in `crates/site/src/client/ballot_model.rs`, which now has a full owner.

**Cost.** One more round for such a chunk.
