# A run of the checker ended before it had dealt each fault

**Found by** CI, once, with seed 2 at a load of over 200. No promise was broken, and the record was lost with CI's scratch.

**How it showed.** It dealt 11 faults in 480 s. Seed 1 dealt 25 beside it, while its flocks did as much work. So some site stayed unhealthy for minutes.

**Suspected cause.** Mending rested for ten times as long as its last look, up to ten minutes, even if that look had only waited for the link, a node or the processor.
With the link cut for 12 s, a chunk was mended 28 s after it healed. Under load, the fault that needs such mending lasted up to 62 s, where 8 s is usual.
A second reader, asked for any timer of that length, came to the same code: one search that times out after 20 s keeps `status` at risk for 200 s.

**Failed attempts.** Three set-ups that should have made one look last a minute were mended within 18 s: a cut during a slow fetch, a paused partner, and a partner with paused storage.
Four reruns of the seed at a load of 180 to 250 passed, with single faults of up to 88 s.
Running the checker after the tests, and not beside them, was undone: an independent check judged it easier on the system.

**Fix.** A rest is at most twice the one before. The checker prints its three longest faults.

**Test.** `only_a_run_of_long_looks_earns_a_long_rest`. There is no case.

**Cost.** A few more looks at damage that stays.

<!-- area: moves -->
