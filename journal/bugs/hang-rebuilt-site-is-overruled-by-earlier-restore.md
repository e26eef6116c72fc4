# A rebuilt site is overruled by an earlier restore whose clock was ahead

**Open.** Found by a tester, a model. It is a cost of [remembering restores](../returning-voters.md). A restore had a clock an hour ahead, and within that hour `site init --backup` followed
on a new machine. That catalog stops serving once another node tells it of the first. Each `site restore` made while the counters are over a minute ahead
[adds three weeks](hang-restore-puts-counters-three-weeks-ahead.md) to that hour.

**Why it stays.** Only the clock orders two restores of which neither knew the other. To the site's nodes the new voter looks like one that was restored first, lost, and has returned.

**Tried.** A restore [goes above any that its node knows of](hang-no-way-back-from-restore-with-clock-ahead.md), so repeating `site restore` on that node ends it. Its log says so.

**Test.** The case of this name, expected to fail. It also runs that way out.
