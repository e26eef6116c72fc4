# Locks: a design, not yet built

One project token at a flock's home cut its standby's history from 100 snapshots to 1, with `protect --keep-last 1`.
That is still so. [The draft](locks/draft.patch) has the new files and two cases. **It has never been compiled or run.**

## Choices, by reasoning alone

| Question | Chosen | Against |
|---|---|---|
| What ends a lock | A counter in the catalog, which one link node advances by monotonic time. It costs a commit a second once a site has had a lock, and a lock lasts a few seconds longer, plus the site's downtime | A date, which a stepped clock passes. A counter in each node, which a restart loses |
| A project's lock | Worked out from its periods and when each snapshot came, so setting it writes one record | Rewriting every flock |
| Enforcement | `remove_snapshots` needs `Locks`, and `seal` fails any transaction that loses a locked entry | A check in each command, which the next command forgets |

## What the draft needs

- `Entry.lock`, and `Entry::is_finished` (neither arriving nor interim). `Flocks.lock_max`, from `lock_max_s` in `node.toml`.
- `remove_snapshots` takes `&Locks`. Transfers get a sibling that drops only unfinished entries. `rm` calls `require_none`. `prune --dry-run` and `replaces_one` pass over locked ones.
- `Flocks::transact` calls `seal`, `start` spawns `clock::run`, and `change_settings` calls `lock_project`. The route, the command and `--lock` are not wired in.
- `fetch::list_whole` calls `forbids_replacing`. By the code, a partner that sends other contents under a whole snapshot's id replaces it, with no deletion.

## What it leaves open

- A lock of 14 days on a schedule of one minute reaches `SNAPSHOTS_MAX` in 2.8 days, and protection then stops.
- A restored backup forgets locks that were set after it. Nodes could remember them, as they do a `Withdrawal`.
- Each link node checks only its own maximum.
- The audit of a partner's deletions, and the role that cannot delete.
