"""The record of a run: all that passes from recording to checking.

Times are seconds on one monotonic clock. `begin` is read before a request is sent and `end` after
its answer came, so the system acted in between.
"""

import json
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

VERSION = 3
SITES = ("east", "west")
now = time.monotonic

Json = dict[str, Any]
# Block values as [first, count]: consecutive numbers, or one repeated if it is not positive.
Runs = list[list[int]]
# The blocks of each "VM/DISK".
Content = dict[str, Runs]


@dataclass(slots=True)
class Start:
    version: int
    seed: int
    own_cluster: bool
    # The kinds of fault that the sites were to be dealt.
    faults: list[str] = field(default_factory=list)
    # The Unix time at which the record's clock read zero.
    epoch: float = 0
    # Unless this is zero, the run was to restore that many backups and do nothing else.
    restores: int = 0
    # The load was to be plans and nothing else.
    plans: bool = False


@dataclass(slots=True)
class Call:
    """One command. `purpose` tells the rules what the client knew when it sent it."""

    begin: float
    end: float
    args: list[str]
    request: str
    purpose: str
    ok: bool
    reply: Json


@dataclass(slots=True)
class Timeline:
    """A flock's disks from an import, restore or clone onward. It goes on across moves."""

    id: int
    base: str
    flock: str = ""
    # Soon after it began.
    at: float = 0


@dataclass(slots=True)
class Grown:
    """One of a timeline's disks was added or made longer, with zeros. No cut was under way."""

    timeline: int
    disk: str
    blocks: int
    at: float


@dataclass(slots=True)
class Session:
    """One launch's sockets. `job` is the transfer that brought its data, if there was one."""

    id: int
    timeline: int
    site: str
    flock: str
    job: str
    at: float


@dataclass(slots=True)
class Fenced:
    """A stop or move has reported that this session no longer has the disks."""

    session: int
    at: float


@dataclass(slots=True)
class Io:
    """One NBD `write`, `fua` write, `flush`, `read`, `hole` in block status, or fenced `dial`."""

    begin: float
    end: float
    session: int
    op: str
    disk: str
    block: int
    values: Runs
    ok: bool


@dataclass(slots=True)
class Image:
    """What was imported as the snapshot `key`, which is FLOCK@NAME."""

    key: str
    content: Content


@dataclass(slots=True)
class Cut:
    """The snapshot `key` was taken of a timeline, at some time in this window."""

    key: str
    timeline: int
    begin: float
    end: float


@dataclass(slots=True)
class Recovered:
    """The snapshot `key` is of a flock as a restore left it. The backup was made in this window."""

    key: str
    begin: float
    end: float
    at: float


@dataclass(slots=True)
class Spared:
    """How much of something was still there after a restore, and before the operator's `gc`."""

    what: str
    site: str
    expected: int
    found: int


@dataclass(slots=True)
class Planned:
    """What an ended plan said of one flock, in a `row` or none, and what `show` said then."""

    job: str
    kind: str
    state: str
    flock: str
    row: Json
    # The command was meant for it.
    is_due: bool
    has_moved: bool
    ran: bool
    runs: bool
    # Only for a failover.
    newest_copy: str = ""
    # This run began after the last fault had ended.
    had_no_fault: bool = False


@dataclass(slots=True)
class Untaken:
    """What a whole-site command or its dry run said of a flock that it had to leave."""

    command: str
    flock: str
    # It is in a row, or among those that were left out.
    is_named: bool
    # The command said "ready" or "done".
    is_content: bool
    # It has `protect --off`, or no plan had displaced it.
    is_excused: bool


@dataclass(slots=True)
class Saved:
    key: str
    site: str
    at: float


@dataclass(slots=True)
class Dropped:
    """The client is about to ask for this snapshot's deletion."""

    key: str
    site: str
    at: float


@dataclass(slots=True)
class Export:
    key: str
    site: str
    at: float
    content: Content


@dataclass(slots=True)
class Fault:
    """`site` is empty for both. For a link cut, it is the one that stops hearing."""

    kind: str
    site: str
    node: str
    begin: float
    end: float


@dataclass(slots=True)
class Crossing:
    """One trial, in which `needed` of `total` bytes had to cross. The emulator counts `carried`."""

    case: str
    total: int
    needed: int
    carried: int
    seconds: float = 0
    # Those that the source's packs had and the destination's lacked. Not known on machines.
    chunks_needed: int | None = None
    # By the destination's link nodes: all that came, and those asked for again while unconfirmed.
    chunks: int = 0
    again: int = 0
    # The longest that a node took to give its counters.
    slowest_answer: float = 0


@dataclass(slots=True)
class Spoilt:
    """Blocks were found in a site's files, and overwritten."""

    what: str
    site: str
    at: float


@dataclass(slots=True)
class Copies:
    """The fewest running nodes whose packs held any one block of a confirmed snapshot."""

    site: str
    at: float
    least: int


@dataclass(slots=True)
class Deleted:
    """At least `stored` bytes were deleted after `begin`, and two cycles then ran before `end`."""

    site: str
    begin: float
    end: float
    stored: int


@dataclass(slots=True)
class Space:
    """A quiet site's copies of chunks, and their bytes, before some data came and after it went."""

    case: str
    site: str
    before: list[int]
    after: list[int]


@dataclass(slots=True)
class Console:
    """What the counting guest had newly printed to one file. See machine/counter.s."""

    file: int
    at: float
    text: str


@dataclass(slots=True)
class Stuck:
    """Work that had not finished long after the faults stopped."""

    actor: str
    doing: str
    last_error: str


@dataclass(slots=True)
class Crash:
    node: str
    evidence: str


@dataclass(slots=True)
class CutShort:
    """The run was interrupted or out of time, so its record lacks the last looks."""

    at: float


Event = (
    Start
    | Call
    | Timeline
    | Grown
    | Session
    | Fenced
    | Io
    | Image
    | Cut
    | Recovered
    | Spared
    | Planned
    | Untaken
    | Saved
    | Dropped
    | Export
    | Fault
    | Crossing
    | Spoilt
    | Copies
    | Deleted
    | Space
    | Console
    | Stuck
    | Crash
    | CutShort
)
E = TypeVar("E", bound=Event)


class History:
    def __init__(self) -> None:
        self._events: dict[type, list[Any]] = defaultdict(list)

    def add(self, event: Event) -> None:
        self._events[type(event)].append(event)

    def all(self, kind: type[E]) -> list[E]:
        return self._events[kind]

    def calls(self, purpose: str) -> list[Call]:
        return [call for call in self.all(Call) if call.purpose == purpose]

    def add_outages(self, path: Path) -> None:
        """Reads lines of `SITE BEGIN END`, in Unix time, from whoever injected the faults."""
        epoch = self.all(Start)[0].epoch
        for line in filter(str.strip, path.read_text().splitlines()):
            site, *times = line.split()
            if site not in SITES or len(times) != 2:
                raise ValueError(f"{path}: expected `east|west BEGIN END`, found `{line}`")
            self.add(Fault("outage", site, "", *(float(at) - epoch for at in times)))

    def save(self, path: Path) -> None:
        with path.open("w") as file:
            for kind, events in self._events.items():
                for event in events:
                    fields = {name: getattr(event, name) for name in event.__slots__}
                    print(json.dumps({"event": kind.__name__, **fields}), file=file)

    @classmethod
    def load(cls, path: Path) -> "History":
        kinds = {kind.__name__: kind for kind in Event.__args__}
        history = cls()
        with path.open() as file:
            for line in file:
                fields = json.loads(line)
                history.add(kinds[fields.pop("event")](**fields))
        if [start.version for start in history.all(Start)] != [VERSION]:
            raise SystemExit(f"{path} is not a version {VERSION} record; record the run again")
        return history
