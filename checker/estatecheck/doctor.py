"""Forges a sound record in many ways, each of which the rules must catch."""

import dataclasses
import itertools
from collections.abc import Callable, Iterator
from pathlib import Path

from . import rules
from .events import Fault, Ghost, Listing, Look, Record, Restart, Rewind, Session, Write
from .faults import LOST_HOSTS, POWER_CUT, STALL
from .guest import FORBIDDEN
from .rules import States

Forgery = Callable[[Record, States], None]


def _undo(states: States, cells: list[int], cell: int) -> None:
    earlier = itertools.islice(states.back_from(cells[cell]), 1, None)
    cells[cell] = next((it.number for it in earlier if it.cell == cell), 0)


def _undo_last(states: States, cells: list[int]) -> None:
    _undo(states, cells, cells.index(max(cells)))


def _wave(record: Record) -> Look:
    waved = rules.by_waves(record)
    return next(it for it in record.all(Look) if it.snapshot in waved and all(it.cells))


def _resumed(states: States, name: str) -> Iterator[tuple[Session, Session]]:
    for flock, sessions in states.sessions.items():
        for before, session in itertools.pairwise(sessions if flock.startswith(name) else ()):
            if session.number not in states.rewinds and len(states.by_session[before.number]) > 3:
                yield before, session


def _lose(states: States, session: Session, write: int) -> None:
    while max(session.cells) >= write:
        _undo_last(states, session.cells)


def a_wave_has_one_disk_of_an_earlier_instant(record: Record, states: States) -> None:
    cells = _wave(record).cells
    _undo(states, cells, cells.index(sorted(cells)[-2]))


def a_wave_brings_zeros(record: Record, _: States) -> None:
    cells = _wave(record).cells
    cells[cells.index(min(cells))] = 0


def a_snapshot_changes(record: Record, states: States) -> None:
    look = _wave(record)
    _undo_last(states, record.add(dataclasses.replace(look, cells=[*look.cells])).cells)


def a_copy_is_older_than_its_age(record: Record, states: States) -> None:
    look = _wave(record)
    later = states.until(look.flock, max(look.cells)) + 2
    record.add(Listing(look.flock, "nowhere", {}, look.snapshot, later, later, later))


def a_clones_write_reaches_the_real_flock(record: Record, _: States) -> None:
    record.all(Session)[-1].cells[0] = FORBIDDEN


def a_stream_loses_its_last_write(record: Record, states: States) -> None:
    record.all(Fault)[:] = [it for it in record.all(Fault) if it.kind != POWER_CUT]
    before, session = next(_resumed(states, "stream"))
    _lose(states, session, states.last_acked(before))


def a_power_cut_takes_a_flushed_write(record: Record, states: States) -> None:
    before, session = next(_resumed(states, "plain"))
    record.add(Fault(POWER_CUT, before.site, [], session.begin, session.begin))
    states.writes[states.last_acked(before)].flushed = session.begin
    _lose(states, session, states.last_acked(before))


def an_old_host_confirms_a_write_late(record: Record, states: States) -> None:
    record.all(Fault)[:] = [it for it in record.all(Fault) if it.kind != POWER_CUT]
    before, session = next(_resumed(states, "plain"))
    head, then = max(session.cells), session.end
    record.add(Write(before.flock, before.number, FORBIDDEN - 1, head, 0, then, then))


def an_old_host_takes_a_new_write(record: Record, _: States) -> None:
    next(it for it in record.all(Ghost) if it.kind == "relaunched").acked = True


def a_clone_outlasts_its_rehearsal(record: Record, _: States) -> None:
    next(it for it in record.all(Ghost) if it.kind == "clone").acked = True


def a_short_silence_restarts_a_vm(record: Record, _: States) -> None:
    first = min(it.time for it in record.all(Restart))
    for fault in record.all(Fault):
        if fault.kind in LOST_HOSTS and fault.begin < first < fault.end:
            fault.begin = first - 3


def a_project_is_restarted_against_its_setting(record: Record, _: States) -> None:
    record.all(Restart)[0].project = "manual"


def a_failover_drops_the_old_homes_writes(record: Record, _: States) -> None:
    for rewind in record.all(Rewind):
        rewind.kept = [] if rewind.kind == "failover" else rewind.kept


def a_restore_brings_a_later_write(record: Record, _: States) -> None:
    for rewind in record.all(Rewind):
        rewind.latest = rewind.begin - 600


def a_locked_snapshot_goes(record: Record, _: States) -> None:
    record.add(Listing("locked-new", "west", {"auto-1": 1, "auto-2": 2}, None, None, 3, 4))
    record.add(Listing("locked-new", "west", {"auto-2": 2}, None, None, 5, 6))


def a_disk_holds_too_much_unfolded(record: Record, _: States) -> None:
    next(it for it in record.all(Fault) if it.kind == STALL and it.site == "east").end += 600


_FORGERIES: dict[Forgery, str] = {
    a_wave_has_one_disk_of_an_earlier_instant: "V1",
    a_wave_brings_zeros: "V3",
    a_snapshot_changes: "I8",
    a_copy_is_older_than_its_age: "W9",
    a_clones_write_reaches_the_real_flock: "X2",
    a_stream_loses_its_last_write: "K1",
    a_power_cut_takes_a_flushed_write: "S6",
    an_old_host_confirms_a_write_late: "D1",
    an_old_host_takes_a_new_write: "A2",
    a_clone_outlasts_its_rehearsal: "X3",
    a_short_silence_restarts_a_vm: "A3",
    a_project_is_restarted_against_its_setting: "A4",
    a_failover_drops_the_old_homes_writes: "E9",
    a_restore_brings_a_later_write: "I18",
    a_locked_snapshot_goes: "Q19",
    a_disk_holds_too_much_unfolded: "K2",
}


def _failures(record: Record, promise: str) -> int:
    return sum(not it.held and promise in it.promises.split() for it in rules.judge(record))


def doctor(path: Path) -> bool:
    caught = 0
    for forgery, promise in _FORGERIES.items():
        record = Record.load(path)
        before = _failures(record, promise)
        forgery(record, States(record))
        is_caught = _failures(record, promise) > before
        caught += is_caught
        print(
            f"caught as {promise}:" if is_caught else "MISSED:", forgery.__name__.replace("_", " ")
        )
    print(f"{caught} of {len(_FORGERIES)} forgeries were caught")
    return caught == len(_FORGERIES)
