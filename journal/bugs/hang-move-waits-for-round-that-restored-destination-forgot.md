# A move waited for a round that its restored destination had forgotten

Found by a tester, a model, under recorded load. The job stayed `running`, and both sites said `ok`. If the round was the last, the VMs were down at both sites. 0.6.0 has it too.

**Cause.** The source leaves a round out of its letters once the destination has reported it, and only ever raised its note of that.

**Fix.** While the destination expects the flock, the note follows its latest report, down as well. A round that is sent needlessly is ignored.

**Test.** The case of this name. The same mistake was [in the hand-over](hang-hand-over-lacks-round-that-restored-destination-forgot.md), and its mirror [at a restored source](hang-move-waits-for-round-that-restored-source-forgot.md).
