# Copies from a site that was down held up another's schedule

**Found by** a tester (a model), on three sites. Beside 32 stalled copies from north, east's copy waited for good.

**Cause.** A destination had one queue for all sources, and a stalled copy kept its place.

**Fix.** A site with a stalled copy has a queue to itself. If stalled copies merely gave up their places, that site's next ones would begin and stall in turn, and all would run at once on its return.

**Cost.** While several sites have stalled copies, each can have as many running as the limit.

**Test.** The case of this name.
