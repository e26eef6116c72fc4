# A refused hand-over brought back holes that could no longer fill

A tester (a model) found it by crossing salvage with other features on three sites.

**How it showed.** A salvaged flock's hand-over was delayed while its snapshots filled, and was then refused. It started again with 64 MiB of holes for good.

**Cause.** Its disks were made from the job's roots, which still had holes. Only the site's own stand-in knew what belonged there.

**Fix.** [A site uses its own stand-ins](loss-site-never-fills-holes-from-its-own-stand-in.md).

**Test.** The case of this name.
