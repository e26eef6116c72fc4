# A project can fill the site with data that it has deleted

A developer, a model, noted it when [quotas were built](../quotas.md). Under a quota of 8 MiB, ten imports and
deletions left 83 MiB on a site of 96, and another project's import was refused. Two runs of `gc` give the room back.

**Cause.** Quotas count the sizes of disks, and deleted data stays for two cycles.

**Options.** Chunks are shared and have no owner, so nothing says whose garbage a site holds.

| Option | Why not |
|---|---|
| Count a deleted disk against the quota until it is collected | A project at its quota could not replace a flock for half an hour, which 0.6.0 allows. It does nothing about a guest that overwrites its disk |
| Collect whenever an import is refused | A large site's cycle takes minutes, and the project refills the room meanwhile |
| A budget of bytes written for each project | This would work, and is a new kind of quota. `--disk-throughput` is one for guests, and imports have none |

**Fix, for imports.** That budget, with no new setting. Once a project has imported twice its quota within two cycles, it must leave as much room as it has taken.
A site with room refuses nothing. In the case, the seventh import is refused, with 48 MiB of 96 stored.

**Still open for copies and guests' writes.** A copy's logical size says nothing of what it stores, so the same count would stop honest schedules.

**Test.** The case of this name. `promise-project-fills-the-site-with-deleted-copies` is expected to fail.
