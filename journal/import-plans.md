# Refusing an import before it uploads

Everything about an import was checked at its commit, except the quota, for which the client sent three totals. Using the
product by its manual showed what that missed.

| Command | What happened |
|---|---|
| `disk add --image`, with a wrong VM or a disk name in use | The whole image was uploaded, and then refused |
| `import --update` that needs `--discard` | The same |
| `disk add --image` past the disk quota | The same. The totals were compared with the flock's present size, as if they replaced it |
| `disk add` in a project with no room for a snapshot | Refused, though it makes none |
| Two different `disk add` with one `--request-id` | The second said "Added" and added nothing. The request that opens an import named no disk |

The early check was a second copy of the commit's rules, and had drifted from them within one release.

| Design | Outcome |
|---|---|
| Teach the totals about additions, and have the client compare names with `show` | Not built. It is a third copy of the rules, and a repeat of a finished command would find its own disk and fail |
| A route that checks an open import | Not built. It costs a request and an audit entry, and leaves the request ids alike |
| `commit?dry_run=true` | Not built. A site of 0.5.0 ignores the parameter, and would commit disks of zeros |
| **The opening request carries the commit, with roots that have only sizes. The site runs the commit's own code on it and discards the writes** | One set of rules. A hash of the plan is part of the request's identity |

In three turns each of `bench/quotas.sh`, at a load of 70 to 85, a small import under a quota took 56 to 92 ms before plans and the counts of
uploads, and 57 to 95 ms with them. Their cost is below that noise.

The price is that a site of 0.5.0 refuses the new field, so the command line must be upgraded after the link nodes. The
upgrade steps already said so for `promote`. A client that sends no plan is checked at its commit, and is
[bounded meanwhile](quotas.md#uploads-that-are-never-committed).

## Other traps that the same day found

Each was a habit from another tool that Flockshift took for something else, without a word.

| Typed | Taken as | Now |
|---|---|---|
| `disk resize … +10G --yes`, as for `qemu-img` | A new size of 10 GiB, which shrinks a larger disk. Rust parses the sign | Refused. Growing by an amount was not built: a script that ran twice would grow twice |
| `POST …/remove?snapshot=old` with `{}`, as `show` takes it | Delete the whole flock | A `POST` takes no parameter but `project`, checked once for all routes |
| `audit east café` | Nothing found. Paths were kept percent-encoded, and other text as ASCII. A client could also have hidden `shop` as `%73hop` | Paths are decoded, and letters of any script are kept |

Eight scripts at once made about 2,800 random commands in two runs: changes, restores, clones, schedules, quotas, and moves and copies that were
cancelled within 0.2 s. After each, they compared every disk's size, and 64 KiB of each MiB of the served ones, with a model. None differed and none hung.
Flock files, client configurations, CA files and join tokens, saved again in 71 ways, gave the same result or a message that named the cause.
