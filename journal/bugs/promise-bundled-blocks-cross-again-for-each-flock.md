# Scattered blocks crossed again for each flock

Found by the tester of the link, a model. Two flocks of one base got the same 2,000 scattered writes, each in its own order. The second copy sent 101% of them, where 0.7.0 sent none.

**Cause.** A draft tied whichever blocks it happened to have into [bundles](../bundles.md), so equal disks got different chunks.

**Fix.** No bundles are made. Those of 0.8.0 are still read, sent against their basis, exported and mended. Taking worn ones apart went too, which had caused a loss and a hang.

**What lost.** Bundling by place would make chunks depend on the bytes alone only if every fold read and rewrote its blocks' neighbours. That stored up to twice as much when it was tried.
Having the link look inside the destination's bundles would not stop a site from storing the blocks twice.

**Test.** The case, and `scattered_writes_make_the_same_chunks_in_any_order`.

**Cost.** By the figures from when bundles were added, scattered changes take about 17 more processor seconds a GB to send and 20 to write, and make about four times as many chunks. That was not measured again.
A bundle of 0.8.0 keeps its overwritten blocks until the last is overwritten, and still crosses beside an equal disk.
