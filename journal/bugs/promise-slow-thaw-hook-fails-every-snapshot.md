# A slow thaw hook failed every snapshot

Found by a model. Only the thaw's answer shows that every file system was still frozen at the cut, and that comes after [the hook](hang-slow-thaw-hook-is-run-for-ever.md).

**Fix.** The host waits two minutes for it. Meanwhile it asks for the status every 2 s on the same connection. Answers come in order, so a status that comes first shows that
the guest's agent has died with the request, and the thaw is sent again at once.

| Considered | Why not |
|---|---|
| Go by the status just before the thaw, and wait for no answer | It stays `frozen` when someone has run `fsfreeze -u`, and when Windows has given up after 10 s |
| A longer wait alone | A guest whose agent died at that moment would stay frozen for all of it |

**Cost.** The snapshot takes as long as the hook. A hook that takes over 20 s *before* the freeze still fails it, since the flock's other guests are frozen meanwhile.

**Test.** The case of this name.
