"""The record. Times are Unix seconds, so that they compare with the dates of snapshots.

A flock has one request in flight over all its disks, and each write names the one before it. So a
write's number also names a state of the whole flock, and the states form a tree with 0 at its root.
"""

import dataclasses
import json
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar


@dataclass
class Write:
    """`acked` and `flushed` are the times of those answers, if they came."""

    flock: str
    session: int
    number: int
    parent: int
    cell: int
    begin: float
    acked: float | None = None
    flushed: float | None = None


@dataclass
class Session:
    """A guest connected to all of a flock's disks, and read `cells`."""

    flock: str
    site: str
    number: int
    cells: list[int]
    begin: float
    end: float


@dataclass
class Look:
    """A snapshot was read whole, by an `export` or through a rehearsal's `clone`."""

    flock: str
    site: str
    snapshot: str
    by: str
    cells: list[int]


@dataclass
class Listing:
    """What `show` said. The flock was the same as `copy` at `copy_time` or later."""

    flock: str
    site: str
    dates: dict[str, float]
    copy: str | None
    copy_time: float | None
    begin: float
    end: float


@dataclass
class Rewind:
    """A `restore` or a `failover` went back to a state from between `earliest` and `latest`.

    The replaced writes must be in one of the snapshots `kept`, unless those could not all be read.
    """

    flock: str
    site: str
    kind: str
    snapshot: str
    begin: float
    earliest: float
    latest: float
    kept: list[str] | None = None


@dataclass
class Ghost:
    """A write to a disk that has since been launched elsewhere, or to a clone that has ended."""

    flock: str
    kind: str
    acked: bool


@dataclass
class Fault:
    """It `met_parts` if it was aimed at a stream's unsynced files, and found some."""

    kind: str
    site: str
    nodes: list[str]
    begin: float
    end: float
    met_parts: bool = False


@dataclass
class Restart:
    """An entry that the site made in its audit log for VMs that it restarted."""

    site: str
    project: str
    details: str
    time: float


@dataclass
class Outcome:
    """One answer that needs no other to be judged."""

    promises: str
    held: bool
    what: str


@dataclass
class Jobs:
    """The snapshots that jobs have copied. Waves brought the other scheduled ones."""

    snapshots: list[str]


@dataclass
class Count:
    name: str
    value: float


Event = Write | Session | Look | Listing | Rewind | Ghost | Fault | Restart | Outcome | Jobs | Count
E = TypeVar("E", bound=Event)


class Record:
    def __init__(self) -> None:
        self._events: dict[type, list[Any]] = defaultdict(list)

    def add(self, event: E) -> E:
        self._events[type(event)].append(event)
        return event

    def all(self, kind: type[E]) -> list[E]:
        return self._events[kind]

    def save(self, path: Path) -> None:
        with path.open("w") as file:
            for kind, events in self._events.items():
                for event in events:
                    fields = {it.name: getattr(event, it.name) for it in dataclasses.fields(event)}
                    print(json.dumps({"event": kind.__name__, **fields}), file=file)

    @classmethod
    def load(cls, path: Path) -> "Record":
        kinds, record = {kind.__name__: kind for kind in Event.__args__}, cls()
        for fields in map(json.loads, path.read_text().splitlines()):
            record.add(kinds[fields.pop("event")](**fields))
        return record
