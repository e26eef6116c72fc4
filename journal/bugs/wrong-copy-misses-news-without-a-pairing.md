# A copy missed the news of a time without a pairing

**Found by** a model, looking for variants of the other bugs of news.

**How it showed.** A copy of a copy said for good that a stopped flock ran.

**Cause.** Only a home told news, and only to sites that it had sent a copy. What was due during an unpairing was asked for every ten minutes, without the plan.

**Fix.** [Every holder passes news on](../standby.md#copies-converge), and a site asks for the term, the bulletin and the plan after each pairing.

**Test.** The case of this name.

**Cost.** None.
