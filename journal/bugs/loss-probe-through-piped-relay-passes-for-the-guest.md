# A relay with several clients on one pipe counts as one client

**Open.** Known from reading the code, and shown by a model. On a host with no status hook, one client's clean exit lets a plain `stop` fence another that has yet to dial again.

**Why it stays.** The relay sends the same bytes, and has the same descriptors, as a script with piped input and output that dials again and leaves. The manual promises that
such a script's launch can be stopped. [The other options](../no-guesses-about-guests.md#two-clients-of-one-relay) lost earlier. A status hook settles it.

**Test.** The case of this name, expected to fail.
