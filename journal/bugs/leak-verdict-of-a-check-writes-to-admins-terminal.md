# A check's verdict writes to the admin's terminal

**Found by** a tester (a model). `job show`, `job wait` and `site rehearsal` printed a project's escape sequences.

**Cause.** The cause was stored as it came, and the command line printed whatever the site sent.

**Fix.** The cause is made one plain line when it is stored. Every result and error that the command line prints also has its control characters replaced, or in JSON escaped, which covers texts that are stored already.

**Test.** The case of this name.
