# Going round a cut link

## The problem

[A census](census.md) needs each paired site's own answer. So one cut link among three sites kept a flock from running anywhere, though a third site reached both ends.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The third site answers for the silent one | That was [hearsay](hearsay.md), which made two writers. A restored site does not know what it has forgotten |
| The third site runs both rounds itself, and reports | New rules, for epochs that neither end has met in, and for two claims that cross |
| Route every call so | A move would be offered along a way that its data cannot take |
| **The third site carries the same messages, unread** | Chosen |

Every message between sites may already be lost, late or repeated, and names both ends' epochs. A detour is thus one more way of being late, and the models cover it as they stand.
Four calls can take one: a census's question, the greeting that records epochs, the trade of pairings, and letters. Of letters, only those of a promotion, of a confirmation and of a move that is off do.

The carrier checks both ends by their certificates. Each end gives or checks the other's authority, so a site that was rebuilt under a lost one's name does not answer for it.
The ends trust the carrier not to forge. A paired site can take any flock over as it is.

## The price

A call that has had no answer in half of its time goes to every other partner too, so a slow site may get it twice. While a site is down, jobs that wait for it call the others at each try.
There is one hop at most.
