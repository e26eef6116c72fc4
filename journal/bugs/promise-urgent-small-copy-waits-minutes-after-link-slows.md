# An urgent small copy waited minutes after the link slowed

**Found by** a tester (a model), on 0.10.0. The link fell from 400 to 1 Mbit/s under a large copy, and a copy of 4 KiB with a high priority then took 44 to over 97 s.

**Cause.** It needed credit, which came back only once all that had been asked for at the old rate had arrived.

**Fix.** [The passing lane](promise-small-copy-waits-behind-window-of-faster-link.md), which was written before this case was known.

**Test.** The case of this name, which allows 30 s. It passed 21 runs of 21, in 19 to 26 s. The tester saw 3 s on a link that was slow from the start, and what the rest goes on has not been traced.

**Cost.** That of the lane.
