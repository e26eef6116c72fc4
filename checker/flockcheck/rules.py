"""The promises, as plain functions of a record."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .content import GARBAGE, ZERO, unpack
from .history import (
    Call,
    Console,
    Content,
    Copies,
    Crash,
    Crossing,
    Cut,
    Deleted,
    Dropped,
    Export,
    Fault,
    Fenced,
    Grown,
    History,
    Image,
    Io,
    Planned,
    Recovered,
    Saved,
    Session,
    Space,
    Spared,
    Start,
    Stuck,
    Timeline,
    Untaken,
)
from .registers import Registers, Span, overlap

# Beside the chunks: their requests and TLS, handshakes and job records, and probes.
_FRAMING_SHARE, _CONTROL_BYTES, _PROBE_BYTES_PER_SECOND = 0.02, 768 << 10, 20 << 10
_CHUNK_BYTES_MAX = 128 << 10
# After 0.3 s of silence a guest's fetch goes round a node, unclaimed. Nodes are asked every 0.1 s.
_SILENCE_SECONDS = 0.2
# Of the whole: the most that any excuse allows beyond the data that the destination lacks.
_INEXACT_SHARE = 0.1
# A chunk and its page for the boot profile of each of a flock's three disks.
_PROFILE_CHUNKS = 6
_REBOOT_SECONDS = 30
# From some node, that is. It may be the one that runs a `verify`.
_HIDE_SEVERAL_NODES = {
    *("restart site", "restart storage", "restart both sites", "crash and restart site"),
    *("kill two", "isolate", "deafen", "split"),
}


@dataclass(frozen=True)
class Violation:
    promise: str
    evidence: str


Found = Iterator[Violation]


def violations(history: History) -> list[Violation]:
    rules = (_blocks, _exports, _listings, _verified, _crossings, _writers, _repeats, _ending)
    more = (_space, _deleted, _ordeals, _one_guest, _restores, _outcomes, _plans)
    return [violation for rule in (*rules, *more) for violation in rule(history)]


def _contents(history: History) -> dict[str, Content]:
    """Each snapshot as it was imported, or else as it was first exported."""
    exported = {export.key: export.content for export in reversed(history.all(Export))}
    return exported | {image.key: image.content for image in history.all(Image)}


def _name(value: int) -> str:
    return {ZERO: "zeros", GARBAGE: "bytes that nobody wrote"}.get(value, f"value {value}")


def _blocks(history: History) -> Found:
    """Each read, and each snapshot as a whole, shows the disks at an instant within its call."""
    registers, contents = Registers(history), _contents(history)
    bases = {
        timeline.id: {disk: unpack(runs) for disk, runs in contents[timeline.base].items()}
        for timeline in history.all(Timeline)
    }
    first_sizes = {timeline: _sizes(base) for timeline, base in bases.items()}
    for grown in history.all(Grown):
        blocks = bases[grown.timeline].setdefault(grown.disk, [])
        blocks += [ZERO] * (grown.blocks - len(blocks))
    sessions = {session.id: session for session in history.all(Session)}
    fences = {fence.session: fence.at for fence in history.all(Fenced)}
    for io in history.all(Io):
        if io.op not in ("read", "hole") or not io.ok or io.end > fences.get(io.session, math.inf):
            continue
        session = sessions[io.session]
        for block, value in enumerate(unpack(io.values), io.block):
            register = registers.at(session.timeline, io.disk, block)
            initial = bases[session.timeline][io.disk][block]
            if any(a <= io.end and io.begin <= b for a, b in register.spans(value, initial)):
                continue
            latest = register.latest(io.begin)
            arrived = session.job and not (latest and latest.session == session.id)
            yield Violation(
                "P7" if value in registers.stale else "P3" if arrived else "P1",
                f"at {io.begin:.3f}, a {io.op} of {session.site}:{session.flock} {io.disk} block "
                f"{block} gave {_name(value)}; it began as {_name(initial)}, last write: {latest}",
            )
            break
    for recovered in history.all(Recovered):
        content = contents[recovered.key]
        sizes = _sizes({disk: unpack(runs) for disk, runs in content.items()})
        faults = [
            next(_one_cut(cut, content, bases[cut.timeline], registers), None)
            for cut in _possible_cuts(history, recovered)
            if first_sizes[cut.timeline] == sizes
        ]
        if all(faults):
            yield Violation("restore", f"{recovered} is no state that its flock had: {faults}")
    for cut in history.all(Cut):
        if cut.key not in contents:
            continue
        earlier = (g for g in history.all(Grown) if g.timeline == cut.timeline and g.at < cut.end)
        sizes = first_sizes[cut.timeline] | {grown.disk: grown.blocks for grown in earlier}
        if _sizes({disk: unpack(runs) for disk, runs in contents[cut.key].items()}) == sizes:
            yield from _one_cut(cut, contents[cut.key], bases[cut.timeline], registers)
        else:
            yield Violation("P1", f"{cut.key} does not have its flock's disks and sizes")


def _possible_cuts(history: History, recovered: Recovered) -> Iterator[Cut]:
    """A restored flock is on the timeline that the backup found, and not behind its last cut."""
    own = [t for t in history.all(Timeline) if t.flock == recovered.key.split("@")[0]]
    earlier = [t for t in own if t.at < recovered.begin]
    during = [t for t in own if recovered.begin <= t.at <= recovered.end]
    # The command that began this one may have acted before the backup, and been answered after.
    later = [t for t in own if recovered.end < t.at < recovered.at]
    for timeline in (*earlier[-1:], *during, *later[:1]):
        cuts = (
            c for c in history.all(Cut) if c.timeline == timeline.id and c.end < recovered.begin
        )
        since = max((cut.begin for cut in cuts), default=-math.inf)
        yield Cut(recovered.key, timeline.id, since, recovered.at)


def _sizes(disks: dict[str, list[int]]) -> dict[str, int]:
    return {disk: len(blocks) for disk, blocks in disks.items()}


def _one_cut(cut: Cut, content: Content, base: dict[str, list[int]], registers: Registers) -> Found:
    window: list[Span] = [(cut.begin, cut.end)]
    instants, torn = window, ""
    for disk, runs in content.items():
        for block, value in enumerate(unpack(runs)):
            register = registers.at(cut.timeline, disk, block)
            spans = register.spans(value, base[disk][block])
            if spans == [(-math.inf, math.inf)]:
                continue
            if not overlap(spans, window):
                yield Violation(
                    "P7" if value in registers.stale else "P1",
                    f"{cut.key}, cut in {window}, has {_name(value)} at {disk} block {block}, "
                    f"which held that in {spans}; last write: {register.latest(cut.begin)}",
                )
                return
            if narrowed := overlap(spans, instants):
                instants = narrowed
            else:
                torn = f"{disk} block {block} is as in {spans}, and others as in {instants}"
    if torn:
        yield Violation("P2", f"{cut.key} shows no single instant: {torn}")


def _exports(history: History) -> Found:
    contents = _contents(history)
    for export in history.all(Export):
        if export.content != contents[export.key]:
            yield Violation("P1", f"at {export.at:.3f}, {export.site}:{export.key} had changed")


def _listings(history: History) -> Found:
    """A site lists each snapshot from its commit until someone asks to delete it."""
    drops: dict[tuple[str, str], list[float]] = defaultdict(list)
    for drop in history.all(Dropped):
        drops[drop.site, drop.key].append(drop.at)
    kept: dict[str, list[tuple[str, float, float]]] = defaultdict(list)
    for saved in history.all(Saved):
        flock, name = saved.key.split("@")
        until = min((at for at in drops[saved.site, saved.key] if at > saved.at), default=math.inf)
        kept[f"{saved.site}:{flock}"].append((name, saved.at, until))
    for call in history.all(Call):
        if call.args[0] == "show" and (call.ok or call.reply.get("code") == "not_found"):
            listed = {snapshot["name"] for snapshot in call.reply.get("snapshots", [])}
            for name, since, until in kept[call.args[1]]:
                if since < call.begin and call.end < until and name not in listed:
                    yield Violation("P1", f"at {call.begin:.3f}, {call.args[1]} had lost {name}")


def _verified(history: History) -> Found:
    """With at most one node down, `verify` finds a copy of every chunk."""
    if not history.all(Start)[0].own_cluster:
        return
    for call in history.calls("repaired"):
        if call.ok and call.reply["copies_min"] < 3:
            yield Violation("repair", f"healthy after a verify, yet the next gave {call.reply}")
    excuses = [fault for fault in history.all(Fault) if fault.kind in _HIDE_SEVERAL_NODES]
    for call in history.all(Call):
        if call.args[0] == "verify" and call.reply.get("missing") and call.purpose != "finds loss":
            promise = "damage shows" if call.purpose == "unnamed" else "P4"
            site = call.args[1].split(":")[0]
            if not any(
                fault.site in ("", site) and fault.begin < call.end and call.begin < fault.end
                for fault in excuses
            ):
                yield Violation(
                    promise, f"at {call.begin:.3f}, verify {call.args[1]}: {call.reply}"
                )


def _is_too_much(crossing: Crossing) -> bool:
    """Only an unconfirmed chunk may cross twice, and only after a failure or a stall."""
    # This ceiling rests neither on how the product cuts chunks nor on what it counts as repeats.
    new = 0 if crossing.case == "held at other offsets" else min(crossing.needed, crossing.total)
    if crossing.carried > new + crossing.total * _INEXACT_SHARE:
        return True
    if crossing.chunks_needed is None:
        return False
    was_silent = crossing.slowest_answer > _SILENCE_SECONDS
    again = crossing.again if was_silent or crossing.case == "resumed" else 0
    # It takes two that want a chunk for a missed claim to matter.
    unclaimed = _INEXACT_SHARE if was_silent and crossing.case == "wanted thrice" else 0
    chunks = crossing.chunks_needed * (1 + unclaimed) + again
    data = crossing.needed * (1 + unclaimed + _FRAMING_SHARE) + again * _CHUNK_BYTES_MAX
    control = _CONTROL_BYTES + crossing.seconds * _PROBE_BYTES_PER_SECOND
    return crossing.chunks > chunks or crossing.carried > data + control


def _crossings(history: History) -> Found:
    for crossing in history.all(Crossing):
        if _is_too_much(crossing):
            yield Violation("P5" if crossing.case == "resumed" else "P6", str(crossing))
    for purpose, allowed in (("already held", 0), ("held but for profiles", _PROFILE_CHUNKS)):
        for call in history.calls(purpose):
            if call.ok and call.reply["chunks_sent"] > allowed:
                yield Violation("P6", f"chunks crossed that the destination held: {call.reply}")


def _writers(history: History) -> Found:
    sessions = {session.id: session for session in history.all(Session)}
    fences = {fence.session: fence.at for fence in history.all(Fenced)}
    for io in history.all(Io):
        if io.op in ("write", "fua") and io.ok and io.begin > fences.get(io.session, math.inf):
            fenced = fences.pop(io.session)
            yield Violation("P7", f"{sessions[io.session]}, fenced at {fenced:.3f}, took {io}")
    for call in history.calls("moved away"):
        if call.ok:
            yield Violation(
                "P7", f"at {call.begin:.3f}, {call.args[1]} launched after it had moved"
            )
    for call in history.calls("in use"):
        if call.ok:
            yield Violation("no pulled plug", f"{call.args[1]} was stopped under its hypervisor")


def _repeats(history: History) -> Found:
    first: dict[str, Call] = {}
    for call in history.all(Call):
        if call.purpose != "repeat":
            first[call.request] = call
        elif call.ok:
            before = first[call.request].reply
            fields = ("job",) if "job" in before else ("snapshot", "saved_as")
            if any(call.reply.get(field) != before.get(field) for field in fields):
                yield Violation("request ids", f"{call.args} gave {before}, then {call.reply}")
        elif call.reply.get("code") in ("conflict", "not_found"):
            yield Violation("request ids", f"{call.args} succeeded, then gave {call.reply}")


def _outcomes(history: History) -> Found:
    """Whichever site is asked, and whenever, a job has one outcome or none."""
    views = [call.reply for call in history.calls("job") if call.ok]
    views += [view for call in history.calls("jobs left") if call.ok for view in call.reply["jobs"]]
    outcomes: dict[str, set[str]] = defaultdict(set)
    for view in views:
        outcomes[view["job"]] |= {view["state"]} & {"done", "failed", "cancelled"}
    for job, seen in outcomes.items():
        if len(seen) > 1:
            yield Violation("one outcome", f"job {job} was {' and '.join(sorted(seen))}")
    if not history.all(Start)[0].restores:
        for view in views:
            if view["state"] == "unknown" and view["ended"]:
                yield Violation("one outcome", f"with no restore, a job ended as unknown: {view}")


def _ending(history: History) -> Found:
    for stuck in history.all(Stuck):
        reading = stuck.doing.startswith(("export", "verify", "read all"))
        yield Violation("P4" if reading else "progress", str(stuck))
    for crash in history.all(Crash):
        yield Violation("no crash", str(crash))
    for call in history.all(Call):
        if call.reply.get("code") == "no_json":
            yield Violation("one JSON document", str(call))
    states: dict[str, dict[str, str]] = defaultdict(dict)
    for call in history.calls("final"):
        site, flock = call.args[1].split(":")
        states[flock][site] = call.reply.get("state", "copy")
    for flock, by_site in states.items():
        if len(by_site) == 2 and sorted(by_site.values()) != ["copy", "running"]:
            yield Violation("P7", f"{flock} ended as {by_site}")


def _space(history: History) -> Found:
    """Once everything is deleted, not a byte of the run's data is left."""
    for space in history.all(Space):
        if space.after != space.before:
            yield Violation("space comes back", str(space))
    before = {c.args[1]: c.reply["stored_bytes"] for c in history.calls("at first") if c.ok}
    for look in history.calls("emptied"):
        site = look.args[1]
        left = look.reply.get("stored_bytes", 0) - before[site]
        cycles = [c for c in history.calls("last gc") if c.args[1] == site and c.end < look.begin]
        if left > 0:
            yield Violation("space comes back", f"{site} keeps {left} bytes: {cycles[-1].reply}")


def _deleted(history: History) -> Found:
    """Every flock that the run made has been deleted, and none comes back, however small."""

    def listed(purpose: str) -> set[str]:
        looks = (call for call in history.calls(purpose) if call.ok)
        return {f"{c.args[1]}:{flock['name']}" for c in looks for flock in c.reply["flocks"]}

    for flock in sorted(listed("flocks left") - listed("flocks at first")):
        yield Violation("stays deleted", f"{flock} was deleted, and is listed")


def _ordeals(history: History) -> Found:
    for call in history.calls("damaged"):
        if call.ok and call.reply["healthy"]:
            yield Violation("damage shows", f"at {call.begin:.3f}, {call.args[1]} was healthy")
    for copies in history.all(Copies):
        if copies.least < 2:
            yield Violation("two copies", str(copies))
    for deleted in history.all(Deleted):
        cycles = [
            call.reply
            for call in history.all(Call)
            if call.args == ["gc", deleted.site]
            and deleted.begin < call.end
            and call.begin < deleted.end
        ]
        if (freed := sum(cycle.get("bytes_freed", 0) for cycle in cycles)) < deleted.stored:
            yield Violation("space comes back", f"{deleted} freed {freed}: {cycles[-1]}")


def _restores(history: History) -> Found:
    for spared in history.all(Spared):
        if spared.found < spared.expected:
            yield Violation("restore", f"too few {spared.what}: {spared}")
    for call in history.calls("revoked"):
        if call.reply.get("code") != "unauthorized":
            yield Violation("restore", f"a revoked token was not refused: {call}")
    for purpose, wrong in (
        ("foreign backup", "another site's backup was taken"),
        ("mixed", "disks of different instants were used"),
    ):
        for call in history.calls(purpose):
            if call.ok:
                yield Violation("restore", f"{wrong}: {call}")


def _plans(history: History) -> Found:
    for it in history.all(Planned):
        said = it.row.get("state")
        wrongs = {
            "is done without this flock": it.state == "done" and it.is_due and said != "done",
            "took a flock that it was not meant for": it.has_moved and not it.is_due,
            "calls a flock done that has not moved": said == "done" and not it.has_moved,
            "hides that it moved a flock": it.has_moved and said not in ("done", "failed"),
            "started a stopped flock": it.runs and not it.ran,
            "left a running flock stopped": it.ran and not it.runs and said != "failed",
            "did not finish when repeated with no fault": it.had_no_fault and it.state != "done",
            "passed over the newest copy": it.has_moved
            and it.newest_copy not in ("", it.row.get("snapshot")),
        }
        for wrong in filter(wrongs.get, wrongs):
            yield Violation("plans", f"a plan {wrong}: {it}")
    for left in history.all(Untaken):
        if not left.is_named:
            yield Violation("plans", f"a whole-site command does not name a flock: {left}")
        if left.is_content and not left.is_excused:
            yield Violation("plans", f"a whole-site command is content without a flock: {left}")


def _one_guest(history: History) -> Found:
    """The counting guest finds its disk as it left it, counts nothing twice, and does not boot."""
    texts: dict[int, str] = defaultdict(str)
    boots: list[float] = []
    for console in history.all(Console):
        texts[console.file] += console.text
        boots += [console.at] * console.text.count("B")
        if "!" in console.text:
            yield Violation("P8", f"at {console.at:.3f}, a guest's memory and disk disagreed")
    # The first number after a boot may have been printed, and not stored, before it.
    numbers = Counter(n for text in texts.values() for n in re.findall("(?<!B)#[a-p]{8};", text))
    if twice := [number for number, times in numbers.items() if times > 1]:
        yield Violation("P8", f"a guest ran twice: {len(twice)} numbers repeat, from {twice[0]}")
    excuses = [fault for fault in history.all(Fault) if fault.kind == "lose host"]
    for at in boots[1:]:
        if not any(fault.begin < at < fault.end + _REBOOT_SECONDS for fault in excuses):
            yield Violation("P8", f"at {at:.3f}, a guest booted although no host was lost")
