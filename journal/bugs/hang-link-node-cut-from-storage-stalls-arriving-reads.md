# A link node that reached its catalog but not its storage stalled arriving disks

**Cause.** It counted as up and answered probes. Reads took 41 s or more beside a healthy link node, and `status` said `ok`.

**Fix.** It pings the storage nodes, and both sites pass it over once it says that it lacks them. [The journal](../true-reports.md) has the options.

**Test.** The case of this name, and `hang-sources-link-node-cut-from-storage-stalls-reads`.
