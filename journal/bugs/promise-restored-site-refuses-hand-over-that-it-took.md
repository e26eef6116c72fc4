# A restored site refused a hand-over that it had taken, and the source ran the flock beside a third site

Suspected by the model that fixed [taking it twice](promise-restored-site-takes-hand-over-twice.md), and shown by another. As there, but the restored west's only host was in maintenance.
East took the flock back, and both east and north confirmed flushes.

**Cause.** A refusal says that the flock was never taken, which a restored catalog cannot know.

**Fix.** Before it reports a refusal of a hand-over whose move is from a backup, or is missing from it, the destination asks its other partners.
It tells the source of any later term, under which that takes nothing back. If there is none and a partner is silent, the source gets no answer yet.
The question carries the source's term of before the hand-over, so that one which was never taken does not spread.

| Option | Why it lost |
|---|---|
| Take such a flock even with no host | It covers one cause of refusal, and not a [backup that lacks the move](promise-restored-site-refuses-move-that-it-forgot.md) |
| Have the source confirm the flock | It may not be paired with the third site, and its new term would fence that |

**Test.** The case of this name, and `RefuseUnasked` in `restore_model.rs`. `restore-refuses-hand-over-that-it-never-took` shows that the source still gets back a flock that was never taken.

**Limit.** By the code, a destination on 0.6.0 asks nobody. A third site that was [paired only after the backup](promise-restored-site-refuses-without-asking-later-partner.md) was another bug.

**Cost.** Such a flock runs nowhere until all of the restored site's partners have answered, or it is promoted.
