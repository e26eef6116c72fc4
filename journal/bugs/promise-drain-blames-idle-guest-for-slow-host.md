# A drain blamed idle guests for a slow host

First seen when a case ran on a machine at a load over 200. A drain of idle guests slowed them by half, failed, and advised draining "when the guests write less". 0.7.0 has it.

**Cause.** The drain knew only how long each round took. Any forecast over the second that it plans for was put down to the guests' writes, though a round and the hand-over
also have steps that take as long for a guest that writes nothing. [An earlier fix](promise-drain-blames-guest-for-slow-catalog.md) took out one such step.

**Fix.** Hosts now report the pages and bytes of each round, and whether it folded 4 MiB of a disk. Those are priced at the first round's rates (`flock/src/memory/pace.rs`).

| The writes' share of the pause | Then |
|---|---|
| Over a half | As before: the guests are slowed, and named if that does not help |
| Less | A drain goes ahead if the forecast is within its bound of 6 s. Otherwise it names the hosts, the catalog and the network, as does a move that misses `--max-pause` |
| Under a tenth | The guests are not slowed either |

A pause that is given up because the destination is silent no longer advises fewer writes.

**Not taken.** A fixed amount below which writes do not count. It is wrong both for a large idle guest and for a slow link.

**Cost.** A slow host now pauses its guests for up to 6 s, where it used to keep them.

**Test.** The case of this name, and the unit tests of `pace.rs` for the refusals. With each answer of QEMU delayed by 0.25 s, the old code forecast 6.1 s, which is rightly refused, so the case delays them by 0.1 s.
