# A failback took a flock that was promoted by hand

A tester (a model) of plans and protection found it.

**How it showed.** A flock was evacuated, and later promoted by hand at each site. A failback then moved it.

**Cause.** The promotion cleared the mark, and its next line copied it back from the old home's bulletin.

**Fix.** The two lines have changed places.

**Test.** The case of this name.

**Cost.** None.
