# One path for writes

## The problem

Release 0.8.0 stored a stream of [large writes](large-writes.md) as chunks, and journalled only their names. A tester, a model, found two losses,
a hang, a wrong answer and a broken promise on that path. None showed with the same bytes in small writes.

## Options

Only the last was built.

| Option | Why it lost |
|---|---|
| Wait for three copies of each chunk, and check the site's losses at a fold | With an owner down every write falls back anyway. Surveys, `status` and removals would still not see the chunks, and the hold would still need a keeper |
| Pin a map of the named chunks | It takes a commit of the catalog before each answer |
| **Journal the bytes** | It is slower |

The reading half stays, for journals that 0.8.0 left. Their next writer journals the bytes again, and ends the hold in the commit that lists that
segment. The model of the hold's rules went with the writers that it modelled.

## Cost

That path's gain is given up. When it was built, single runs of 1 MiB writes at depth 8 gave 388 MiB/s with it and 158 without, and 1.7 disk bytes
for each byte against 4.7.
