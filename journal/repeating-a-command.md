# Repeating a command

`protect east:shop west --every 1s --priority high` reset the keep rules, and both sites fell from 25 snapshots to 12. The manual said "replaces", and nobody reads that as "deletes seven years".

## Every command that sets something

Read from the code, before the change.

| Command | What was left out | Now |
|---|---|---|
| `protect` | Rules went back to their defaults, and the standby was dropped. In the API, a priority alone ended the schedule | It stays |
| `node join` | Rack, weight, capacity and four addresses went back to their defaults. A host's options stayed | It stays, and `--reset` names what should not |
| `network grant` | See its bug's entry | |
| `project set`, `vm set`, `job limits`, `site pair` | It stayed | The same |
| `link cap`, `lock`, `node maintenance` | They have one value | The same |
| `prune` | Its rules are the command, and it exists to delete. It has `--dry-run` | The same |

## Options for `protect`

| Option | Why not |
|---|---|
| Replace all rules if any `--keep` is given | `--keep-last 100` would still end the monthly rule |
| Ask whenever a rule is lowered | It needs no call, but cannot say how many, and stops playbooks that delete nothing |
| Count only at the home | After `rm` at the home, or a failover, the standby can have history that the home lacks. The case shows that |
| **Merge each rule, and count at both sites** | Chosen |

The count is the snapshots that the new rules do not keep, less those that the old ones did not. Locks are ignored, since they only put a deletion off.
A first schedule, and one that keeps at least as much at the same standby, makes no call. If the standby is silent, lower rules need `--yes`.

The site refuses, and not the command line, so the API is as safe. An empty request still ends a schedule, as documented.

**Not covered.** A longer interval deletes nothing. A shorter one makes `--keep-last N` span less time as new snapshots come, which is what that rule means.
