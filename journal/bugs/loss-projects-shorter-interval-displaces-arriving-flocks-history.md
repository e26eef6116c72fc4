# A project's shorter interval displaced an arriving flock's history

A flock inherits `--every 24h --keep-last 4` at east, and moves to west, whose project has `--every 1s --keep-last 4`. Seconds later none of its four
daily snapshots is left at either site. Nobody was asked about this flock. If west's project keeps three, all four are spared.

**Cause.** `narrowing::spare` and `Change::is_harmless_at` compared only the two schedules' `Keep`. Equal or wider counts passed as harmless, but `--keep-last` counts turns,
so a shorter interval deletes the same snapshots sooner. A failover takes the same path, just when the history is most wanted.

**Fix.** Where nobody has agreed, a shorter interval counts as a narrower rule, so both sites spare what they hold. A command that gives one is its agreement.

**Found by** a tester (a model). **Test.** The case of this name.
