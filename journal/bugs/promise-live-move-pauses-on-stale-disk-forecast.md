# `move --live --when complete` paused guests on an old forecast, and failed

Found by a tester, a model, with no fault. The guest wrote steadily to its disk and memory, at half of the link's rate in all. It was paused for the whole bound, and then ran on at the source.

**Cause.** The last pass of memory took 15 s, in which no disk write crossed. The pause followed all the same.

**Fix.** After a pass that takes longer than the bound and 2 s, the disks get more rounds. That stops once the passes no longer shrink, or the guests' writes are being slowed.

**What is left.** The case passed 3 runs of 3, but failed a second tester's one run on a busy machine. The extra rounds levelled at 1.7 s where 1.5 s may be, and the move gave up.
A move whose passes do not shrink, or whose guests are slowed, can still be paused in vain.

**Tests.** `a_long_pass_of_memory_earns_the_disks_more_rounds`, and the case of this name.

**Cost.** Such a move takes longer, also if its disks were idle.

**Rarer in 0.8.0,** with [forecasts from rates](../forecasts.md), **but open again.** It failed in one CI run at a load of about 170: the guest was paused 10 s after the last round of its disks began, and the last changes had not crossed 2.9 s later.
On a calmer machine 791b0ff7 passed 4 runs of 4, and 5e081a99 3 of 3. The cause is not proven. A move plans for 0.9 of its bound, which leaves less slack than one of this guest's bursts takes.
A wider margin was not built: it would slow more guests, and rounds whose fixed costs pass it might never end.

**Fix in 0.9.0.** The move paused at the first turn that fitted, however narrowly, though each turn is a fraction of the one before. The write rate came from one round, which can fall between two bursts,
and the link's rate from memory's best moment. A forecast now also has a worst case: the usual write rate if that is higher, the disks' own link rate, and all of it doubled.
While that does not fit and still shrinks by a tenth, the move takes another turn. So it slows no more guests, and its turns end.

Load can defeat any forecast. Trying again after a miss was not built: it needs new QEMUs at the destination, and all memory again.

**Cost.** Such a move can take a few more turns.

## Under load

In 0.9.0's CI the case took 269 s, and once passed its limit of 400 s. The further turns were suspected, but took 4 s of 275 in a logged run. There were two causes.

**The case measured the machine.** About 145 MB must cross beside writes of 1.03 MB/s. At the link's 2 MB/s that takes 150 s. At a load of 250 a copy got 1.35 MB/s through the emulator, where plain TCP got 1.9,
and the same move then needs 450 s. The case now waits while the link gains on the guest's writes, and for 150 of the guest's loops more. A bound in bytes lost: it outlasted the guest's memory, and so the trigger.

**The move gave up for nothing.** With ten busy loops on its two cores it failed after 362 s. One slow answer had left the disks 1.4 s of the bound, and their rounds levelled at 1.8 s, which is mostly fixed costs.
That counted as outrunning the link, so the minute of slowing began while memory was still 30 s behind. Once it was over, one slow round failed the move.

**Fix.** A round within `--max-pause` that makes no headway gives memory its turn. Guests are then slowed after three turns without headway, as the manual says, where it was one.
A slowed move within twice its bound goes on for the whole minute.

**Test.** `a_live_move_does_not_slow_its_guests_to_fit_an_old_forecast_of_memory`.

**Cost.** A move that cannot get through takes a few more turns to fail.

**A third cause** showed in one of the next two runs at a load of 200. A forecast that only just fitted got another turn, came out worse, and the move paused for that very reason: 1.7 s were forecast, and 2.3 s did not suffice.
The disks' turn also ended at the first round that fitted, though the pause carries all that is written since that round began.
Now those rounds go on while they shrink, and a move whose worst case does not fit takes up to eight more turns in search of one of its best moments. Five runs side by side then passed, at a load of 75 to 200, with forecasts of 0.5 to 1.0 s.
`a_live_move_that_only_just_fits_does_not_pause_at_a_worse_moment` tests it.

**What is left.** With ten more busy loops on its two cores, on that machine, the link once carried less than the guest wrote, and the case gave up.

**The case's limit.** Two independent checks found a limit on progress alone looser than the 400 s that it replaced. A limit of 400 of the guest's loops was looser too, so the case has its 400 s again.
In two full runs of CI it took 197 and 240 s. At a load of 380 the move took 306 s, with the link at 1.5 of its 1.9 MiB/s, and the turns that wait for a better moment took under 20 s of that.
