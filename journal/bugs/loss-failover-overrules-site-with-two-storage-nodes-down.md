# A failover overruled a working site with two storage nodes down

A model found it by comparing two pages of the manual.

**How it showed.** With two of five storage nodes down, east confirmed a write, and a failover then went back to the copy from before it.

**Cause.** The site said that it could not evacuate, by a rule that was older than stand-ins.

**Fix.** It says that it can after any failure that the manual promises moves to go on through.

**Test.** The case of this name.

**Cost.** If such an evacuation does wait for a chunk, the failover needs `--even-if-up`.
