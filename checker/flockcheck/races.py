"""Counts the races that a run was meant to provoke. A run without one of them proves too little."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict

from .faults import LINK_FAULTS
from .history import (
    SITES,
    Call,
    Console,
    Crossing,
    Cut,
    Fault,
    Fenced,
    Grown,
    History,
    Io,
    Planned,
    Recovered,
    Session,
    Spoilt,
    Start,
    Untaken,
)
from .planning import KINDS

# These depend on the instant of a backup, and a run has no overtime in which to wait for them.
_BY_CHANCE = (
    *("flocks recovered as they were", "flocks set back to a snapshot"),
    "uses of disks of different instants",
)


def _between(times: list[float], begin: float, end: float) -> bool:
    return bisect_left(times, begin) < bisect_left(times, end)


def _of_restores(history: History) -> dict[str, int]:
    fences = {fence.session: fence.at for fence in history.all(Fenced)}
    writes = (io for io in history.all(Io) if io.op in ("write", "fua"))
    counts = {
        "restores of a backup": sum(f.kind == "restore a backup" for f in history.all(Fault)),
        "flocks recovered as they were": len(history.all(Recovered)),
        "flocks set back to a snapshot": sum(call.ok for call in history.calls("way back")),
        "uses of disks of different instants": len(history.calls("mixed")),
        "writes sent after a fence": sum(w.begin > fences.get(w.session, math.inf) for w in writes),
        "launches at a site that the flock had left": len(history.calls("moved away")),
        "tokens that worked until revoked": sum(c.ok for c in history.calls("not yet revoked")),
    }
    if hasty := history.calls("after a hasty gc"):
        arriving = (call.reply.get("depends_on_source", False) for call in hasty)
        counts["collections under an arriving flock"] = sum(arriving)
    return counts


def _of_plans(history: History) -> dict[str, int]:
    due = [it for it in history.all(Planned) if it.is_due]
    moved = [it for it in due if it.has_moved]
    return {
        **{f"flocks moved by {kind}": sum(it.kind == kind for it in moved) for kind in KINDS},
        "stopped flocks moved": sum(not it.ran for it in moved),
        "failovers beside a flock with no copy": sum(
            it.command == "failover" for it in history.all(Untaken)
        ),
        "flocks of cancelled plans": sum(it.state == "cancelled" for it in due),
    }


def count(history: History) -> dict[str, int]:
    if history.all(Start)[0].restores:
        return _of_restores(history)
    sessions = {session.id: session for session in history.all(Session)}
    fences = {fence.session: fence.at for fence in history.all(Fenced)}
    # For each job, the times at which it was seen unfinished.
    unfinished: dict[str, list[float]] = defaultdict(list)
    moves: dict[str, str] = {}
    for call in history.calls("job"):
        if call.reply.get("state") in ("running", "stalled"):
            unfinished[call.reply["job"]].append(call.begin)
        if call.reply.get("state") == "done" and call.reply["kind"] == "move":
            moves[call.reply["job"]] = call.reply["to"]
    launches: dict[tuple[str, str], list[float]] = defaultdict(list)
    for session in sessions.values():
        launches[session.site, session.flock].append(session.at)
    seen: Counter[str] = Counter()
    by_timeline: dict[int, list[float]] = defaultdict(list)
    by_site: dict[str, list[float]] = defaultdict(list)
    for io in history.all(Io):
        session = sessions[io.session]
        if io.op in ("write", "fua"):
            by_site[session.site].append(io.begin)
            if io.ok:
                by_timeline[session.timeline].append(io.begin)
            seen["stale"] += io.begin > fences.get(io.session, io.begin)
        elif io.op == "dial":
            seen["dial"] += _between(
                launches[session.site, session.flock], fences[io.session], io.begin
            )
        elif io.op == "read" and io.ok and unfinished.get(session.job):
            seen["early"] += io.begin < unfinished[session.job][-1]
    for call in history.all(Call):
        seen[call.args[0]] += call.ok
        seen["clone"] += call.ok and "--as" in call.args
        if call.args[0] == "gc" and call.reply.get("bytes_freed"):
            seen[f"gc {call.args[1]}"] += 1
    counts = {
        "acknowledged writes": sum(map(len, by_timeline.values())),
        "cuts among writes": sum(
            _between(by_timeline[cut.timeline], cut.begin, cut.end) for cut in history.all(Cut)
        ),
        "writes sent after a fence": seen["stale"],
        "dials of a fenced launch after the next": seen["dial"],
        "launches at a site that the flock had left": len(history.calls("moved away")),
    }
    if history.all(Start)[0].plans:
        counts |= _of_plans(history)
    else:
        counts |= {
            "reads of a disk still arriving": seen["early"],
            "copies of data already held": len(history.calls("already held")),
            "clones": seen["clone"],
            "restores": seen["restore"],
            "promotions": seen["promote"],
            **{f"moves to {site}": list(moves.values()).count(site) for site in SITES},
        }
    for site in SITES:
        counts[f"cycles that freed space at {site}"] = seen[f"gc {site}"]
    if dealt := history.all(Start)[0].faults:
        by_site[""] = sorted(by_site["east"] + by_site["west"])
        # Only a fault that has healed counts, so that the load does not end in the midst of it.
        faults = [fault for fault in history.all(Fault) if fault.end < math.inf]
        in_job = sorted(time for times in unfinished.values() for time in times)
        for kind in dealt:
            counts[f"{kind} among writes"] = sum(
                _between(by_site[f.site], f.begin - 1, f.end) for f in faults if f.kind == kind
            )
        abrupt = tuple(kind for kind in dealt if kind != "drain")
        for label, kinds in (("node fault", abrupt), *((k, (k,)) for k in LINK_FAULTS)):
            counts[f"{label} in a transfer"] = sum(
                _between(in_job, f.begin, f.end) for f in faults if f.kind in kinds
            )
        if seen["protect"] and not history.all(Start)[0].plans:
            counts["scheduled copies read"] = sum(call.ok for call in history.calls("scheduled"))
            counts["disks added or grown while served"] = len(history.all(Grown))
            counts["stops of one VM"] = sum(call.ok for call in history.calls("one VM"))
        if history.all(Console):
            live = {c.reply["job"] for c in history.all(Call) if c.ok and "--live" in c.args}
            counts["live moves"] = len(live & moves.keys())
        if {"lose chunks", "damage journals", "lose a write"} <= set(dealt):
            spoilt = Counter(event.what for event in history.all(Spoilt))
            for what in ("all copies in packs", "some copies in journal", "all copies in journal"):
                counts[f"damage to {what}"] = spoilt[what]
            counts["losses that a read or verify met"] = sum(
                not call.ok for call in history.calls("finds loss")
            )
    if crossings := history.all(Crossing):
        counts["transfers resumed part way"] = sum(
            crossing.case == "resumed" and 0 < crossing.needed < crossing.total * 0.8
            for crossing in crossings
        )
    return counts


def missing(history: History) -> list[str]:
    return [race for race, times in count(history).items() if not times and race not in _BY_CHANCE]


def dealt_in_vain(history: History, missing: list[str]) -> list[str]:
    """The kinds of fault that have ended once, met no write, and are not being dealt again."""
    faults = history.all(Fault)
    times = Counter(fault.kind for fault in faults)
    once = (fault.kind for fault in faults if fault.end < math.inf and times[fault.kind] == 1)
    return [kind for kind in once if f"{kind} among writes" in missing]
