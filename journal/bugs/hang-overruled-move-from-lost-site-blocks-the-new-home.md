# A lost site's move kept the promoted home from moving the flock

Found by a tester, a model, with three sites. West refused each of north's moves as "still ending an earlier job". 0.6.0 has it too.

**Cause.** West took in north's promotion, but went on expecting east's move, which only east or an operator could end.

**Fix.** A move that is expected fails at its next recheck, within 5 s, once the flock's term names a third site. A destination may refuse at any time before it has taken the flock, so P7 is not touched.

**Test.** The case of this name.

**Cost.** None known.
