# Two steps of the clock ended protection at the advised quota

Found by a tester, a model. With `--keep-daily 4` and room for six, the clock stepped back four hours on two days. No later snapshot fitted.

**Cause.** [An earlier fix](loss-slow-clock-replaces-yesterdays-snapshot.md) keeps one more snapshot for such a day. Two took the spare room, and only newer snapshots age them out.

**Fix.** For a scheduled snapshot or its copy, the quota does not count what the project's schedules keep beyond their rules' counts. Any other snapshot is refused as before.

**Not chosen.** Undoing the earlier fix for schedules, or dropping the extra snapshots when room is short. Either may delete a day's real snapshot.

**Test.** The case of this name.

**Cost.** The project may be over `--snapshots` by that many until they age out. At its quota, each scheduled snapshot reads the project's flocks. A site on 0.6.0 makes no such allowance.
