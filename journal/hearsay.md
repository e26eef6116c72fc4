# What a restored site makes of third sites' news

[The census](census.md) has replaced this design.

A flock from a backup awaits its partners' answers. One may name a later home that the flock has since left, to come back.

**Decision.** A term that its own home tells fences the flock at once, as before. Any other is noted in the catalog, and the latest decides once every partner has answered.
The transaction that confirms the flock reads that note again. Meanwhile the site writes nothing, passes promotions on, and answers as if it had given way.
So a notice's sender is overruled only by a hand-over that was later than its term already.

The site's own promotions outweigh nothing. One may be a confirmation that was made before a forgotten site came to light, and that site may know where the flock went.
But news is passed over if the home that it names is a partner, knows of such a promotion, and says that it was still the home under that term when it gave way.

| Option | Why it lost |
|---|---|
| Compare the answers in memory | A notice can come before them, or between them and the confirmation |
| Make a fenced flock live again on hearing of its own later term | Its disks are gone by then, and that hand-over may have been refused |
| Put off a home's own word too | A flock that has plainly left would wait for any lost third site |

**Model.** `crates/flock/tests/relay_model.rs` restores the first home at any time, in a fork and a ring. `HeedHearsay` leaves a flock with no home, and `ForgetHearsay` gives it two.
It has one restore, and no forgotten sites. If the restored site made a promotion, that is the second, and excuses a second home only if no news was passed over: `TrustOwnPromotions` gives one. It allows none in the middle of a canvass: a site that is visited, restored and handed
the flock by an overruled home within one pass would write after the job was done. It also excuses a confirmation whose answers were given just before a promotion
was heard of, if that job could not reach the restored site and knew of no snapshot there. The confirmation then overrules the promotion.

**Limit.** While a link node or host of the restored site runs 0.6.0, any later news fences at once, since that release would not read the note.
By the code, so does an old promotion's open job at a partner, if the flock came back by way of a third site without that partner's knowledge.
In the model, so does a partner that still runs the flock under an overruled term. The flock then needs a `promote`.

**Cost.** A flock that only third sites know to have left shows as waiting, and not as a copy, until every partner has answered.
