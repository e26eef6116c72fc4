# A dry run missed recent writes

Found by a tester, a model. It forecast nothing for a copy of 48 MiB.

**Cause.** It took a running flock's disks as last folded.

**Fix.** It has the hosts fold first. The first try failed the dry run if one could not, which would have refused a `move --force` that works. It now answers with `omits_latest_writes`.

**Test.** The case of this name.

**Cost.** A fold, or up to 20 s beside a silent host.
