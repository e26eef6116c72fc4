# A burst of writes during the shutdown overran `--max-pause`

Known since [the bound](../bounded-moves.md) was built. In the case, a flock with a bound of 5 s was down for 34 s.

**Cause.** The bound was only forecast. Once the guests had stopped, the move waited for as long as the last changes took.

**Fix.** If they have not arrived 2 s after the bound, the guests are started again at the source. The move tries again, and fails
the second time. An overrun with the destination silent does not count.

**What lost.** Handing over without the last changes, which `--when complete` rules out. Giving up at the bound itself, which would
cost a second stop for an overrun of a moment.

**Test.** `cases/moves/promise-shutdown-burst-overruns-pause.py`.

**Cost.** A move that used to succeed late now fails, after two boots at the source. The pause can still pass the bound by 2 s, and by
one more if the destination is silent.
