# `status` was ok while flocks waited for a restored partner

A tester (a model) found it. The partner answered, and refused the comparison until its nodes had reported.

**Cause.** Only unheard partners that were also cut off were named.

**Fix.** Every site that is still unheard after 1.5 s is named, with the next step for its case.

**Test.** The case of this name.
