# A cancelled move is `done` at a destination that was promoted meanwhile

**Open.** Found by a tester, a model, for 5 of 24 flocks. Only the report was seen to be wrong.

**Cause, by the code.** The source hears of the promotion first, so its withdrawal carries that term. `Arrival::may_have_been_taken` takes it for a hand-over.

**No fix was tried.** That rule keeps a restored source from running a flock twice, so a change needs the model first.

**Test.** The case of this name. It is a race, which a run can miss.
