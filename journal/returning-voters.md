# Voters that return after a restore

A restore makes a second catalog, and the first may come back with a majority of its own. One number settles which is the site's: the first term of the latest restore.
It lives in each node's catalog client, is saved in `restored.json`, and spreads to whoever asks.

| Question | Chosen | What lost |
|---|---|---|
| What a node remembers | The latest restore | Its highest term. That takes a write at every election, and would refuse a lone voter that was knowingly started on an old disk |
| When a voter asks | When it is elected, unless a leader has served it since its start | At its start, which may be long before the others' and before its records are applied. At every election, which adds 3 s to replacing a paused leader |
| Whom it asks | Every node in its records, at once | A majority, since the returning rack may be one. A saved list, which a node just upgraded lacks |
| Whether hearsay is saved | Yes | Keeping it in memory, after which a restart with nobody in reach would revive the old catalog |
| How terms stay apart | No log is elected a million terms past its last entry | Hiding the restored term from old voters. It also spreads by polls, and through nodes on 0.6.0 |
| How a restore is given up | By another restore | Having `node join` forget it. A script that joins at each boot would undo the rule |

The rule on terms does not tell apart two restores that do not know of each other and are under a second apart, or under 1,000 s while the counters are ahead of the clock.
For the latter, [a voter asks the other nodes](bugs/loss-earlier-of-two-close-restores-overrules-the-later.md).
