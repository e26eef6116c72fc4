# A site's only named node counted as up once its name was gone

Found by the model that made [the fix for sites of named nodes](wrong-node-whose-name-is-gone-counts-as-up.md). Another node restarted and could not catch up, while `status` showed
every node up.

**Cause.** A witness counted only if it had a host name of its own to look up.

**Fix.** It now [looks up the other nodes' names](hang-dns-outage-spares-only-catalog-nodes.md), and counts if there are none.

**Test.** The case of this name.

**Cost.** An outage of DNS takes a site's only named node down, [if the site can spare it](hang-dns-outage-takes-down-only-named-host.md).
