# `--force --timeout` asked no guest whose host its runner could not reach

Suspected by a model that read the code. Another link node could have asked them.

**Cause.** A forced stop neither stalls nor fails, and only those made a job [look for a better runner](promise-stop-and-snapshot-fail-on-cut-off-runner.md).

**Fix.** It looks before it asks, which keeps the `after` order, and again before it forces a guest whose host has not heard, since the cut may have come meanwhile.

**Test.** The case of this name.

**Cost.** Each search takes a transaction and a ping, or up to 20 s if a host is up but silent. A new runner gives the guests all of `--timeout` again.

**Left as it was.** Guests are forced unasked if their host is down, or if it stays silent and no link node reaches all of the flock's hosts.
