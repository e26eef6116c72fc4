# After a move to the standby, copies went to a site that the flock had left earlier

Found by a tester, a model, with three sites. That site had been retired, so the flock got no copies. 0.6.0 has it too.

**Cause.** The copies went back to where `protect` had been run, which no move changed.

**Fix.** A home that the rule does not name puts itself in that place. The plan keeps its term, so the standby's present copy still counts.

**Test.** The case of this name.

**Cost.** None known.
