"""Splits the cores into two pools, and decides whether a job fits in one. No I/O but `Meter`."""

from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path

from suite.job import Cost, Job, Lane

RESERVED_SHARE = 5 / 8
# So that the set-ups of many clusters do not coincide.
START_GAP_S = 0.25
QUICK_S = 5


@dataclass(frozen=True)
class Policy:
    # A job books this many times the cores that it uses on average.
    slack: float
    # And at least this many, which bounds the memory and threads of jobs that mostly wait.
    least_cores: float
    # While its cores are busier than this, a pool is filled only half.
    busy_max: float


POLICIES = {Lane.CROWDED: Policy(1.5, 0.5, 0.9), Lane.RESERVED: Policy(2, 0.8, 0.75)}


def booking(job: Job, cost: Cost) -> float:
    policy = POLICIES[job.lane]
    return max(policy.least_cores, policy.slack * cost.cores)


@dataclass
class Pool:
    lane: Lane
    cores: list[int]
    booked: dict[Job, float] = field(default_factory=dict)
    busy: float = 0
    last_start: float = -START_GAP_S

    def serves(self, waiting: Collection[Lane]) -> Lane | None:
        """Its own lane, and the other once that is done. No crowd joins a job that needs calm."""
        if self.lane in waiting:
            return self.lane
        if self.lane is Lane.CROWDED:
            return Lane.RESERVED
        return None if self.holds(Lane.RESERVED) else Lane.CROWDED

    def holds(self, lane: Lane) -> bool:
        return any(job.lane is lane for job in self.booked)

    def admit(self, job: Job, cost: Cost, now: float) -> bool:
        """An empty pool takes any job, however large."""
        is_quick = cost.seconds < QUICK_S
        room = len(self.cores) / (2 if self.busy > POLICIES[job.lane].busy_max else 1)
        if self.booked and sum(self.booked.values()) + booking(job, cost) > room:
            return False
        if not is_quick and now < self.last_start + START_GAP_S:
            return False
        self.booked[job] = booking(job, cost)
        self.last_start = self.last_start if is_quick else now
        return True


def split(cores: list[int]) -> tuple[Pool, Pool]:
    """The crowded pool and the reserved one."""
    edge = max(1, round(len(cores) * (1 - RESERVED_SHARE)))
    return Pool(Lane.CROWDED, cores[:edge]), Pool(Lane.RESERVED, cores[edge:] or cores)


class Meter:
    """Tells how busy cores have been, whoever used them."""

    def __init__(self) -> None:
        self.last: dict[int, tuple[int, int]] = {}

    def busy_shares(self) -> dict[int, float]:
        """Since the last call."""
        shares = {}
        for line in Path("/proc/stat").read_text().splitlines()[1:]:
            name, *counts = line.split()
            if name.startswith("cpu"):
                core, ticks = int(name[3:]), list(map(int, counts[:8]))
                idle, total = ticks[3] + ticks[4], sum(ticks)
                was_idle, was_total = self.last.get(core, (0, 0))
                shares[core] = 1 - (idle - was_idle) / max(1, total - was_total)
                self.last[core] = idle, total
        return shares
