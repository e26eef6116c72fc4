"""Starts each job once what it needs has passed and there is room, longest first. None is ever repeated."""

import os
import signal
import time
from collections.abc import Iterable
from contextlib import suppress
from statistics import fmean

from suite import costs, report
from suite.job import NOT_RUN, PASSED, Cost, Job, Lane
from suite.pools import Meter, split
from suite.running import Result, Running
from suite.usage import Usage

TICK_S, SAMPLE_EVERY_S = 0.05, 1


class Queue:
    """With `places`, that many jobs run at once on any cores. Otherwise they book cores in the pools."""

    def __init__(self, places: int | None = None, heeds_load: bool = True) -> None:
        self.places, self.heeds_load, self.costs = places, heeds_load, costs.read()
        self.crowded, self.reserved = self.pools = split(sorted(os.sched_getaffinity(0)))
        self.usage, self.meter = Usage(), Meter()
        self.waiting: list[Job] = []
        self.running: list[Running] = []
        self.results: list[Result] = []
        self.passed: set[str] = set()

    def cost(self, job: Job) -> Cost:
        return self.costs.get(job.name, job.guess)

    def run(self, jobs: Iterable[Job]) -> list[Result]:
        for number in signal.SIGINT, signal.SIGTERM:
            signal.signal(number, lambda *_: self.interrupt())
        self.is_interrupted, sampled = False, 0.0
        self.add(jobs)
        while self.running or (not self.is_interrupted and any(map(self.is_ready, self.waiting))):
            if time.monotonic() > sampled + SAMPLE_EVERY_S:
                self.sample()
                sampled = time.monotonic()
            if not self.is_interrupted:
                self.start_what_fits()
            time.sleep(TICK_S)
            self.collect()
        return self.results + [Result(job, NOT_RUN, Cost(0, 0), "") for job in self.waiting]

    def interrupt(self) -> None:
        self.is_interrupted = True
        for it in self.running:
            with suppress(ProcessLookupError):
                os.kill(it.process.pid, signal.SIGTERM)

    def add(self, jobs: Iterable[Job]) -> None:
        self.waiting = sorted([*self.waiting, *jobs], key=lambda job: -self.cost(job).seconds)

    def is_ready(self, job: Job) -> bool:
        return self.passed.issuperset(job.needs)

    def start(self, job: Job, cores: list[int] | None = None) -> None:
        self.waiting.remove(job)
        self.running.append(Running(job, cores))

    def ready(self, lane: Lane | None) -> list[Job]:
        return [job for job in self.waiting if job.lane is lane and self.is_ready(job)]

    def start_what_fits(self) -> None:
        for job in self.ready(Lane.BUILD):
            self.start(job)
        if self.places:
            free = self.places - sum(it.job.lane is not Lane.BUILD for it in self.running)
            for job in list(filter(self.is_ready, self.waiting))[:free]:
                self.start(job)
            return
        # Builds would starve beside a session for each job, and would starve those with time limits.
        if any(it.job.name.startswith("build ") for it in self.running):
            return
        # A lane whose jobs all wait for a build still keeps its pool, unless nothing could end that wait.
        lanes = {job.lane for job in self.waiting if self.is_building() or self.is_ready(job)}
        for pool in self.pools:
            # No job overtakes one that does not fit, or a large one would wait for ever.
            for job in self.ready(pool.serves(lanes)):
                if not pool.admit(job, self.cost(job), time.monotonic()):
                    break
                self.start(job, pool.cores)

    def is_building(self) -> bool:
        return any(it.job.lane is Lane.BUILD for it in self.running)

    def sample(self) -> None:
        self.usage.scratches = {it.tag: str(it.scratch) for it in self.running}
        self.usage.sample()
        shares = self.meter.busy_shares()
        for pool in self.pools if self.heeds_load else ():
            pool.busy = fmean(shares.get(core, 0) for core in pool.cores)
        if self.reserved.holds(Lane.RESERVED):
            self.confine_builds()

    def confine_builds(self) -> None:
        """They began on all cores."""
        builds = [it.tag for it in self.running if it.job.lane is Lane.BUILD]
        for pid in (pid for tag in builds for pid in self.usage.pids(tag)):
            with suppress(OSError):  # It has just ended.
                for thread in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread), self.crowded.cores)

    def collect(self) -> None:
        for it in list(self.running):
            if result := it.result(self.usage):
                self.running.remove(it)
                for pool in self.pools:
                    pool.booked.pop(it.job, None)
                self.results.append(result)
                print(report.describe(result), flush=True)
                if result.outcome == PASSED:
                    self.passed.add(it.job.name)
                    self.add(it.job.then())
