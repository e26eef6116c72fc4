# A relay on a terminal or behind filters counted as one client

Found by a tester, a model, in what [the fix for piped relays](loss-probe-through-piped-relay-passes-for-the-guest.md) had left.

**Cause.** That fix looked for one program at both ends of a process's pipes, to spare scripts in a pipeline.

**Fix.** A process may be a relay if it can read from a terminal, or if its standard input is a pipe and it writes to another.

**Test.** The case of this name.

**Cost.** With no status hook, a script that is run from a terminal or inside a pipeline needs `--force` once its connection has broken.
