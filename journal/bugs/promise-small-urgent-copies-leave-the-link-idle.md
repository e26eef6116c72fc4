# Small urgent copies left the link idle

**Found by** a tester (a model), on 0.10.0. Giving twelve small schedules a high priority cut the link's use beside a large copy from 95% to 75%.

**Cause.** A link node claimed the others' parts whenever it was refused a piece, as in any small copy's brief burst, though it had too little to fill them.

**Fix.** The one that the run at full size led to, which [the entry on priorities](../priorities.md) describes. It was written before this case was known.

**Test.** The case of this name, which passed five runs of five. The link was 60 to 96% busy in its rounds, beside 80 to 98% with no priorities, on a busy machine.

**Cost.** None was measured.
