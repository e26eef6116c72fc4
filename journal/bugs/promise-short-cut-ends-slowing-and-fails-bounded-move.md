# A short cut ended the slowing of busy guests, and so failed their move

Found by a tester, a model, in [a fix for cuts during rounds](promise-cut-link-counts-in-bounded-moves-round.md), which caused it. No release has it.
A guest wrote 1.4 MB/s over 8 Mbit/s, and the link was cut for 5 s in the third round.

**Cause.** After a cut the guests wrote at full speed until they had outrun the link again. That took two rounds, whose backlog outlasted the minute.

**Fix.** That change was undone.

The case of this name still failed 2 runs of 4 at a load of about 100. After nine rounds the minute of slowing was over, with 4.5 and 5.0 s forecast for a bound of 4.5.
Later, on a busier machine, both runs of its control failed too, so the cut is not shown to be the cause.
By the code, the cut uses up part of that minute and leaves a backlog, which shrinks by only a quarter in each round. A fix must leave the cut out of the minute, or slow the guests by as much as the measured rates call for.

**Fixed in 0.8.0** by [forecasts from rates](../forecasts.md).

**Failed again in 0.9.0's CI,** at a load over 200: it gave up after 8 rounds, with 6.9 s forecast. A starved machine carries 0.6 to 0.7 of this link's rate, and adds seconds to each round.
The factor of slowing was chosen once, from the second round, and three rounds without headway then failed the move though a harder brake and most of the minute were left.
That run's logs were not kept, so this is the cause by the code and by `guests_are_slowed_further_before_their_move_is_given_up`.

**Fix.** After each slowed round the factor is worked out again, and goes to 4 if it no longer suffices. A move whose forecast is within twice its bound goes on for the whole minute.

**What is left.** With 40 busy loops on its one core the link carried 0.3 of its rate, and the move failed at a factor of 4, as the manual says it does.

**Cost.** Guests are slowed to a quarter more often, and a move that is just out of reach fails after a minute, where it took three rounds.
