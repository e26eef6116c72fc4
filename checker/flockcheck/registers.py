"""When could a block have held a value? Each block of each timeline is a register."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass
from itertools import accumulate

from .content import unpack
from .history import Fault, Fenced, History, Io, Session

Span = tuple[float, float]
_SITE_CRASHES = {"restart site", "restart storage", "restart both sites", "outage"}


@dataclass(slots=True)
class Write:
    begin: float
    # When it was acknowledged. One that never was may take effect at any later time, or never.
    end: float
    # Whether it must take effect.
    binding: bool
    session: int


class Register:
    def __init__(self, writes: list[tuple[int, Write]]) -> None:
        self._by_value: dict[int, list[Write]] = defaultdict(list)
        for value, write in writes:
            self._by_value[value].append(write)
        self._binding = sorted((w for _, w in writes if w.binding), key=lambda w: w.begin)
        self._begins = [write.begin for write in self._binding]
        ends = (write.end for write in reversed(self._binding))
        self._first_end = list(accumulate(ends, min, initial=math.inf))[::-1]

    def spans(self, value: int, initial: int) -> list[Span]:
        """From each write of the value until a write that began after it was acknowledged."""
        spans = [
            (write.begin, self._first_end[bisect_right(self._begins, write.end)])
            for write in self._by_value.get(value, ())
        ]
        return [*spans, (-math.inf, self._first_end[0])] if value == initial else spans

    def latest(self, before: float) -> Write | None:
        return next((write for write in reversed(self._binding) if write.end < before), None)


def overlap(first: list[Span], second: list[Span]) -> list[Span]:
    both = ((max(a, c), min(b, d)) for a, b in first for c, d in second)
    merged: list[Span] = []
    for begin, end in sorted(span for span in both if span[0] <= span[1]):
        if merged and begin <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((begin, end))
    return merged


def _kills_hosts(fault: Fault, site: str, since: float) -> bool:
    kinds = {
        *_SITE_CRASHES,
        "kill host",
        "crash and restart site",
        "damage journals",
        "lose a write",
    }
    kinds.remove("restart storage")
    return fault.kind in kinds and fault.site in ("", site) and fault.begin >= since


class Registers:
    def __init__(self, history: History) -> None:
        sessions = {session.id: session for session in history.all(Session)}
        fences = {fence.session: fence.at for fence in history.all(Fenced)}
        faults = history.all(Fault)
        crashes = [fault for fault in faults if fault.kind in _SITE_CRASHES]
        flushes: dict[tuple[int, str], list[Io]] = defaultdict(list)
        for io in history.all(Io):
            if io.op == "flush" and io.ok:
                flushes[io.session, io.disk].append(io)

        def may_be_lost(io: Io) -> bool:
            """Only a flush or FUA saves a write from the crash of its whole site."""
            later = flushes[io.session, io.disk]
            index = bisect_left(later, io.end, key=lambda flush: flush.begin)
            flushed = later[index].end if index < len(later) else math.inf
            saved = flushed if index < len(later) else fences.get(io.session, math.inf)
            site = sessions[io.session].site
            for crash in crashes:
                latest = crash.end if crash.kind == "outage" else crash.begin + 1
                if crash.site in ("", site) and io.begin < latest and crash.begin < saved:
                    # A host that outlives the storage nodes still has the write to flush.
                    forgets = (f.begin for f in faults if _kills_hosts(f, site, crash.begin))
                    if flushed >= min(forgets, default=math.inf):
                        return io.op != "fua"
            return False

        writes: dict[tuple[int, str, int], list[tuple[int, Write]]] = defaultdict(list)
        # Values that were sent to a fenced session, and so must never be seen.
        self.stale: set[int] = set()
        for io in history.all(Io):
            if io.op not in ("write", "fua"):
                continue
            if io.begin > fences.get(io.session, math.inf):
                self.stale.update(value for value in unpack(io.values) if value > 0)
                continue
            end = io.end if io.ok else math.inf
            write = Write(io.begin, end, io.ok and not may_be_lost(io), io.session)
            for block, value in enumerate(unpack(io.values), io.block):
                writes[sessions[io.session].timeline, io.disk, block].append((value, write))
        self._registers = {place: Register(found) for place, found in writes.items()}
        self._untouched = Register([])

    def at(self, timeline: int, disk: str, block: int) -> Register:
        return self._registers.get((timeline, disk, block), self._untouched)
