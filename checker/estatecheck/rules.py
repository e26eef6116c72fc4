"""Judges a record. Each rule yields one outcome for each thing that it has checked."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from .estate import LOCK_SECONDS, RESTART_AFTER_SECONDS
from .events import (
    Count,
    Fault,
    Ghost,
    Jobs,
    Listing,
    Look,
    Outcome,
    Record,
    Restart,
    Rewind,
    Session,
    Write,
)
from .faults import LOST_HOSTS, POWER_CUT, STALL

# As in the main checker: a snapshot is dated by the site, a little before or after its cut.
_DATE_SLACK_SECONDS = 1
# A host that has been started again takes a moment to be heard.
_RETURN_SECONDS = 2
_UNFOLDED_MIB = 64


class States:
    """The tree of every flock's states, and when each was the present one."""

    def __init__(self, record: Record) -> None:
        self.writes = {it.number: it for it in record.all(Write)}
        self.by_session: dict[int, list[Write]] = defaultdict(list)
        for write in record.all(Write):
            self.by_session[write.session].append(write)
        self.sessions: dict[str, list[Session]] = defaultdict(list)
        for session in sorted(record.all(Session), key=lambda it: it.begin):
            self.sessions[session.flock].append(session)
        # A rewind shows in the first session that follows it at its site.
        self.rewinds: dict[int, Rewind] = {}
        for rewind in record.all(Rewind):
            there = (it for it in self.sessions[rewind.flock] if it.site == rewind.site)
            if first := next((it for it in there if it.end > rewind.begin), None):
                self.rewinds[first.number] = rewind
        self._until: dict[tuple[str, int], float] = {}
        for flock, sessions in self.sessions.items():
            for session, following in itertools.zip_longest(sessions, sessions[1:]):
                is_open = not following or following.number in self.rewinds
                over = math.inf if is_open else following.end
                self._was_present(flock, max(session.cells), session.end)
                for write in self.by_session[session.number]:
                    self._was_present(flock, write.parent, write.acked or over)
                for last in self.by_session[session.number][-1:]:
                    self._was_present(flock, last.number, over)
                if not self.by_session[session.number]:
                    self._was_present(flock, max(session.cells), over)

    def _was_present(self, flock: str, state: int, time: float) -> None:
        self._until[flock, state] = max(time, self.until(flock, state))

    def until(self, flock: str, state: int) -> float:
        """The last time at which the flock can have been in that state."""
        return self._until.get((flock, state), 0)

    def back_from(self, state: int) -> Iterator[Write]:
        while write := self.writes.get(state):
            yield write
            state = write.parent

    def is_one_instant(self, flock: str, cells: list[int]) -> bool:
        expected: dict[int, int] = {}
        for write in self.back_from(max(cells)):
            if write.flock != flock or len(expected) == len(cells):
                break
            expected.setdefault(write.cell, write.number)
        return cells == [expected.get(cell, 0) for cell in range(len(cells))]

    def includes(self, state: int, earlier: int) -> bool:
        older = (it.number for it in self.back_from(state) if it.number <= earlier)
        return next(older, 0) == earlier

    def last_flushed(self, state: int) -> int:
        return next((it.number for it in self.back_from(state) if it.flushed), 0)

    def last_acked(self, session: Session) -> int:
        acked = [it.number for it in self.by_session[session.number] if it.acked]
        return acked[-1] if acked else max(session.cells)


def by_waves(record: Record) -> set[str]:
    """Scheduled snapshots that were read at a standby to which no job has copied them."""
    by_jobs = {name for jobs in record.all(Jobs) for name in jobs.snapshots}
    # Those that change their home make snapshots at both sites.
    sites: dict[str, set[str]] = defaultdict(set)
    for session in record.all(Session):
        sites[session.flock].add(session.site)
    away = {it.snapshot for it in record.all(Look) if it.site not in sites[it.flock]}
    listed = {it.copy for it in record.all(Listing) if it.copy}
    promoted = {it.snapshot for it in record.all(Rewind) if it.kind == "failover"}
    copies = {name for name in away | listed | promoted if name.startswith("auto")}
    return copies - by_jobs if record.all(Jobs) else set()


def _lost_power(record: Record, before: Session, after: Session) -> bool:
    cuts = (it for it in record.all(Fault) if it.kind == POWER_CUT and it.site == before.site)
    return any(before.begin < it.begin < after.end for it in cuts)


def _continuity(record: Record, states: States) -> Iterator[Outcome]:
    """A guest finds the state that the last one left, with or without its write in flight."""
    restarts = record.all(Restart)
    for flock, sessions in states.sessions.items():
        for before, session in itertools.pairwise(sessions):
            if session.number in states.rewinds:
                continue
            head, writes = max(session.cells), states.by_session[before.number]
            allowed = {states.last_acked(before), *(it.number for it in writes[-1:])}
            holds, promises = head in allowed, "P1 D1 D2 D11 H1"
            if _lost_power(record, before, session):
                latest, promises = max(allowed), "P1 D1 S6"
                flushed = states.last_flushed(latest)
                holds = states.includes(latest, head) and states.includes(head, flushed)
            if flock.startswith("stream"):
                promises += " K1"
            if before.site != session.site:
                promises += " P3 B3 M1"
            if any(
                f"/{flock}/" in it.details and before.begin < it.time < session.end
                for it in restarts
            ):
                promises += " A1"
            what = f"{flock}: session {session.number} found state {head}, and not {allowed}"
            yield Outcome(promises, holds, what)


def _snapshots(record: Record, states: States) -> Iterator[Outcome]:
    looks = list(record.all(Look))
    for session in record.all(Session):
        if (rewind := states.rewinds.get(session.number)) and rewind.snapshot:
            looks.append(
                Look(rewind.flock, rewind.site, rewind.snapshot, rewind.kind, session.cells)
            )
        holds = states.is_one_instant(session.flock, session.cells)
        yield Outcome("D2 P3 X2", holds, f"a guest read no state that ever was: {session}")
    waved, heads = by_waves(record), dict[tuple[str, str], int]()
    uses = {"export": "B1 P1 I8", "clone": "X1", "restore": "I18", "failover": "E5"}
    for look in looks:
        promises = f"P2 B2 P4 B4 G1 X2 {uses[look.by]}"
        if look.snapshot in waved:
            promises += " V1 V3" if look.by == "export" else " V1 V2"
        head = heads.setdefault((look.flock, look.snapshot), max(look.cells))
        holds = states.is_one_instant(look.flock, look.cells) and head == max(look.cells)
        yield Outcome(promises, holds, f"not one instant, or not state {head} as before: {look}")
    dated: set[str] = set()
    for listing in record.all(Listing):
        times = [("P2", it, at) for it, at in listing.dates.items() if it.startswith("auto")]
        times = [it for it in times if it[1] not in dated]
        dated |= listing.dates.keys()
        if listing.copy and listing.copy_time:
            times.append(("W9 W10", listing.copy, listing.copy_time))
        for promises, name, time in times:
            if (state := heads.get((listing.flock, name))) is not None:
                late = time - states.until(listing.flock, state)
                what = f"{listing.site}:{listing.flock}@{name} is {late:.1f} s older than is said"
                promises += " V1" if name in waved else ""
                yield Outcome(promises, late <= _DATE_SLACK_SECONDS, f"{what} at {listing.begin}")


def _rewinds(record: Record, states: States) -> Iterator[Outcome]:
    heads = {(it.flock, it.snapshot): max(it.cells) for it in record.all(Look)}
    for flock, sessions in states.sessions.items():
        for before, session in itertools.pairwise(sessions):
            if not (rewind := states.rewinds.get(session.number)):
                continue
            head, is_failover = max(session.cells), rewind.kind == "failover"
            if rewind.earliest:
                holds = states.until(flock, head) >= rewind.earliest - _DATE_SLACK_SECONDS
                yield Outcome("E8", holds, f"more work was lost than was said: {rewind}")
            if rewind.latest != math.inf and head in states.writes:
                holds = states.writes[head].begin <= rewind.latest
                yield Outcome("N1" if is_failover else "I18", holds, f"a later write: {rewind}")
            if rewind.kept is not None:
                last = states.last_acked(before)
                last = states.last_flushed(last) if _lost_power(record, before, session) else last
                kept = [head, *(heads[flock, name] for name in rewind.kept)]
                holds = any(states.includes(state, last) for state in kept)
                what = f"write {last} is in none of the states {kept}: {rewind}"
                yield Outcome("E9 W16 I19" if is_failover else "I18 I19", holds, what)


def _pacing(record: Record, states: States) -> Iterator[Outcome]:
    """While no fold can commit, a disk takes no more than it may hold unfolded."""
    stalls = [it for it in record.all(Fault) if it.kind == STALL]
    streams = [it for flock, its in states.sessions.items() if "stream" in flock for it in its]
    for stall, session in itertools.product(stalls, streams):
        # A fold may have been committed just before.
        begin = stall.begin + _RETURN_SECONDS
        writes = states.by_session[session.number]
        taken = sum(begin < it.begin and (it.acked or math.inf) < stall.end for it in writes)
        if session.site == stall.site and any(stall.begin < it.begin < stall.end for it in writes):
            yield Outcome(
                "K2", taken <= _UNFOLDED_MIB, f"{session.flock} took {taken} MiB: {stall}"
            )


def _listings(record: Record) -> Iterator[Outcome]:
    lifted = min(
        (it.value for it in record.all(Count) if it.name == "lock lifted"), default=math.inf
    )
    seen: dict[tuple[str, str], list[Listing]] = defaultdict(list)
    for listing in record.all(Listing):
        earlier = [it for it in seen[listing.flock, listing.site] if it.end < listing.begin]
        seen[listing.flock, listing.site].append(listing)
        if not earlier:
            continue
        gone = {name: at for name, at in earlier[-1].dates.items() if name not in listing.dates}
        what = f"{listing.site}:{listing.flock} has lost {gone} by {listing.end}"
        by_hand = [name for name in gone if not name.startswith(("auto", "move"))]
        yield Outcome("W6 X2", not by_hand, what)
        if earlier[-1].dates:
            yield Outcome("W7", bool(listing.dates), what)
        if listing.site == "west" and listing.flock.startswith("locked") and listing.end < lifted:
            holds = all(at + LOCK_SECONDS <= listing.end for at in gone.values())
            yield Outcome("Q19 Q21 V2", holds, what)


def _restarts(record: Record) -> Iterator[Outcome]:
    faults = record.all(Fault)

    def explains(fault: Fault, restart: Restart) -> bool:
        silence = min(restart.time, fault.end + _RETURN_SECONDS) - fault.begin
        is_its = len(fault.nodes) == 1 and f"host={fault.nodes[0]}" in restart.details
        is_then = restart.time < fault.end + 2 * _RETURN_SECONDS
        return "host" in fault.kind and is_its and is_then and silence >= RESTART_AFTER_SECONDS

    unexplained = [r for r in record.all(Restart) if not any(explains(f, r) for f in faults)]
    for restart in record.all(Restart):
        yield Outcome("A3", restart not in unexplained, f"no long silence explains {restart}")
        yield Outcome("A4 A5", restart.project != "manual", f"restarts are off for {restart}")
    for fault in faults:
        if fault.nodes and fault.kind not in LOST_HOSTS:
            during = [it for it in unexplained if fault.begin < it.time < fault.end + 20]
            yield Outcome("A3", not during, f"{fault} restarted {during[:2]}")


def judge(record: Record) -> list[Outcome]:
    states = States(record)
    fences = {"relaunched": "P7 D8 A2", "moved": "P7 M1", "clone": "X3"}
    return [
        *_continuity(record, states),
        *_snapshots(record, states),
        *_rewinds(record, states),
        *_pacing(record, states),
        *_listings(record),
        *_restarts(record),
        *(Outcome(fences[it.kind], not it.acked, str(it)) for it in record.all(Ghost)),
        *record.all(Outcome),
    ]


def _is_paced(record: Record, write: Write) -> bool:
    stalls = (it for it in record.all(Fault) if it.kind == STALL and it.site == "east")
    return write.flock.startswith("stream") and any(
        it.begin < (write.acked or 0) < it.end for it in stalls
    )


def counts(record: Record) -> dict[str, float]:
    """What the run has met, so that a reader can tell how much its verdicts are worth."""
    acked, waved = [it for it in record.all(Write) if it.acked], by_waves(record)
    met = Counter(f"fault: {it.kind}" for it in record.all(Fault))
    met.update("faults that met unsynced parts" for it in record.all(Fault) if it.met_parts)
    met.update(f"snapshots read by {it.by}" for it in record.all(Look))
    met.update("of those, brought by waves" for it in record.all(Look) if it.snapshot in waved)
    met.update(f"{it.kind}s of a flock" for it in record.all(Rewind))
    met.update(f"{it.kind}s to a wave's copy" for it in record.all(Rewind) if it.snapshot in waved)
    met.update(f"writes tried on a disk that is over: {it.kind}" for it in record.all(Ghost))
    return {
        "acknowledged writes": len(acked),
        "of those, MiB of streams": sum(it.flock.startswith("stream") for it in acked),
        "of those, while no fold could commit": sum(_is_paced(record, it) for it in acked),
        "whole flocks read by guests": len(record.all(Session)),
        "flocks restarted by the site": len(record.all(Restart)),
        **dict(sorted(met.items())),
        **{it.name: it.value for it in record.all(Count) if it.name != "lock lifted"},
    }
