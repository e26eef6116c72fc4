"""One command of the suite, and what it is expected to cost."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum

PASSED, FAILED, SKIPPED, NOT_RUN = "passed", "failed", "skipped", "not run"
OPEN, OPEN_MISSED = "open", "open, missed"


class Lane(Enum):
    BUILD = "A build or a lint. It starts at once, and takes whatever cores are left"
    CROWDED = "It competes with others of its kind, which finds races"
    RESERVED = "It has guests or time limits, and runs on cores that are kept calm"


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float

    @staticmethod
    def guess(seconds: float, cores: float) -> "Cost":
        return Cost(seconds, seconds * cores)

    @property
    def cores(self) -> float:
        return self.cpu_seconds / max(self.seconds, 0.1)


def by_status(status: int, _output: str) -> str:
    return FAILED if status else PASSED


@dataclass(frozen=True, eq=False)
class Job:
    name: str
    command: Sequence[object]
    lane: Lane
    # For as long as the table of costs lacks it.
    guess: Cost = field(default_factory=lambda: Cost(0, 0))
    # The names of the jobs that must have passed first.
    needs: Sequence[str] = ()
    time_limit_s: int = 3600
    env: Mapping[str, str] = field(default_factory=dict)
    cwd: str = "."
    # Where its scratch folder goes, if not in TMPDIR.
    scratch_in: str | None = None
    judge: Callable[[int, str], str] = by_status
    # Lists the jobs that can only be known once it has passed.
    then: Callable[[], list["Job"]] = list
