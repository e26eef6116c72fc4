# An earlier promotion, of a flock since deleted, fenced a later one

Found by a tester, a model. With the link cut, west promoted the flock and deleted it. East then promoted it and ran it.
Once the link was back west's promotion fenced east, and the flock ran nowhere.

**Cause.** Two promotions that know nothing of each other are ordered by their sites' names, since no rule may use a clock.
West went on telling of its term, and remembering it, after the flock was gone.

**Fix.** A promotion's term goes into no message until another site has been heard from: the first letter is a knock under
the earlier term. Deleting the flock before that takes the promotion back (`retraction.rs`). Its job is cancelled, the site
goes back to the earlier term, and letters that are still due carry that one. A promotion stands if a copy that was asked for
under it is still to be sent.

**First attempt.** It retracted any promotion whose notice had had no answer. The case still failed, since the notice waited
in the cut link and arrived afterwards. The model also found a late hand-over that made a writer whom such a notice then fenced.
The second let any answer make a promotion final, and failed one run in five: a job's letter from before the cut was still
waiting for its answer. Such a letter is now turned away until the knock has been answered.

**Test.** `cases/homes/promise-earlier-promotion-beats-later.py`. `crates/flock/tests/handover_model.rs` now deletes promoted flocks
and checks that a lone writer is never fenced. It catches the old rule as `NoRetraction`.

**Not taken.** Having the other site ignore such a term, which would have left west refusing every later move. Having it
outbid the term, which among three sites could rank a stale home above a promoted one.

**Cost.** One more round trip before the old home is fenced, and a catalog read for each letter under a promotion's term. If
the flock is deleted first, its old home goes on running.
