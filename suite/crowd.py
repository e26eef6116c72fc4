"""Runs jobs in any order and many at a time, to find those that fail now and then."""

import random
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import replace

from suite.job import FAILED, Job, Lane
from suite.queue import Queue
from suite.running import Result

PLACES_PER_CORE = 3


class Crowd(Queue):
    """Goes through the jobs `rounds` times, and starts none later than `seconds` after the builds."""

    def __init__(self, places: int, rounds: int, seconds: float) -> None:
        super().__init__(places)
        self.rounds, self.seconds = rounds, seconds
        self.built_at = time.monotonic()

    def add(self, jobs: Iterable[Job]) -> None:
        for job in jobs:
            self.waiting += [job] if job.lane is Lane.BUILD else self.copies(job)
        random.shuffle(self.waiting)

    def copies(self, job: Job) -> list[Job]:
        return [replace(job) for _ in range(self.rounds)]

    def start_what_fits(self) -> None:
        for job in self.ready(Lane.BUILD):
            self.start(job)
        if self.is_building():
            self.built_at = time.monotonic()
        elif time.monotonic() > self.built_at + self.seconds:
            self.waiting.clear()
        else:
            super().start_what_fits()


def tally(results: list[Result]) -> list[str]:
    """How often each job failed, for those that did."""
    runs = Counter(result.job.name for result in results)
    failures = Counter(result.job.name for result in results if result.outcome == FAILED)
    return [
        f"{count} of {runs[name]} runs failed: {name}" for name, count in failures.most_common()
    ]
