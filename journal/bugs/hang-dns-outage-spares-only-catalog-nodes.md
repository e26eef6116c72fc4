# A site took itself down while only its catalog nodes' names resolved

Suspected by a model that read [the fix for one missing name](wrong-node-whose-name-is-gone-counts-as-up.md), which caused it. It is what an outage of DNS
does to a site that has its voters in `/etc/hosts`. Every storage node and host counted as down, though each open connection worked.

**Cause.** A witness that could look up its own name was taken to show that only the asking node's was gone.

**Fix.** The witness must find the host names of the next eight nodes that have one, whether those are up or not. With five or more, one may be missing.

**Test.** The case of this name.

**Cost.** Several names that go together are taken for an outage, and their nodes count as up for as long as their open connections work. In a site of up to
five named nodes, two are enough for that.
