# Checking every flock after nodes restart together

## The problem

All three owners of a snapshot's chunks went back to older disks, and `status` said healthy until someone read it. The site already voided its seals when two
owners restarted together. It skipped the survey, because such a restart is nearly always a power cut that lost nothing.

## Options

| Option | Finds | Cost |
|---|---|---|
| Each start leaves a token on the disk and in the catalog | A disk from an earlier run | None. It misses a copy of the disk that was taken while the node ran, such as a volume's snapshot |
| Nodes record their log's position in the catalog | Any disk from before the last record | 300 commits a second at 300 busy nodes, for one record a second. It misses the last second, which is what a drive that ignores flushes loses |
| Each commit of a snapshot records its nodes' positions | All | Every node in every commit |
| Survey whenever two owners restart together | All, and also packs that were deleted with their index | One walk of all maps against the indexes. **Chosen** |

The first two are cheap, and each leaves a way to be called healthy after a loss. The last needs no new record on any node, and deletes a special case.

## Cost

The walk reads no data, and is about the work of the marking in one collection cycle. The voided seals already asked for such a cycle. I did not measure it at scale.
One node's restart, and so a rolling upgrade, starts no survey.

A survey after a real loss makes `status` `at_risk`. That would page someone after every power cut, so this one is `degraded` and not `healthy` until it ends or finds damage.
The field `precaution` names the floor that it is for, rather than being a flag, so that no later loss can inherit it.
