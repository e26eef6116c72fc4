# The page said that nothing was left of a failed move whose flock was still arriving

Found by a tester of the operator's tools, a model, in a browser. It is the half of W1 that the first fix missed: the page counted the flock as depending
on its source, beside "0 B left" and "Nothing is arriving".

**Cause.** Six places took a job that had ended for one that brings no more data.

**Fix.** They share one test, which also asks `depends_on_source`. The row says that the flock still reads from its source, and whether that is stalled.

**Test.** `cases/moves/wrong-page-shows-nothing-left-of-failed-move.py`.

**Cost.** Such a job counts both as failed and as under way.
