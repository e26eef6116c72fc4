# A restored site's refusal waited for a cancelled move between two other sites

Found by a tester, a model, as a regression of [the wait for an onward hand-over](promise-restored-site-refuses-while-onward-hand-over-is-late.md).
East had cancelled a move to north while that link was cut. The flock then ran nowhere until the link was back, though west reached both.

**Cause.** The refusal waited for any move that a partner had yet to settle.

**Fix.** It waits only if that partner's term is at least the refused hand-over's. An onward hand-over follows an answered offer, which carries that term.

**Test.** The case of this name.

**Cost.** None.
