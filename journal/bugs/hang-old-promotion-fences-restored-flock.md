# An old promotion's job fenced a restored flock

Found by a tester of the fixes, a model. A flock failed over and moved back while a third site was down. After a restore at its home, it was a copy at both sites.

**Cause.** The promotion's job repeats its notice to every site until all have answered, and [a restored site heeds it](promise-restored-site-undoes-promotion-that-it-was-told-of.md).

**Fix.** The job leaves out the home of a later term.

**Not chosen.** Sending the present term instead. That is no promotion, so the third site would not pass it on.

**Test.** The case of this name. **Cost.** None.
