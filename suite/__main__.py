"""Runs the builds, lints, Rust tests, cases, checker runs and checks in one queue."""

import argparse
import os
import sys
import time
from dataclasses import replace
from pathlib import Path

from suite import costs, crowd, jobs, report
from suite.cases import ROOT, every_case, named
from suite.job import FAILED, NOT_RUN, SKIPPED, Job
from suite.jobs import Binary
from suite.queue import Queue
from suite.running import LOGS, Result

WORDS = """what to run, and everything by default: `cases`, an area or a case; `rust`, `checker`,
`check` or `lint`; or a part of the name of any job that is no case"""


def chosen(words: list[str], binary: Path | None) -> tuple[list[Job], set[str]]:
    """The jobs, and the words that match none. Rust's tests leave that set once they are listed."""
    debug = Binary(binary) if binary else Binary(ROOT / "target/debug/flockshift", [jobs.TESTS])
    release = debug if binary else Binary(ROOT / "target/release/flockshift", [jobs.RELEASE])
    cases = {
        it.path: it for word in words for it in (every_case() if word == "cases" else named(word))
    }
    parts = [word for word in words if word != "cases" and not named(word)]
    unmatched = set(parts)

    def matching(candidates: list[Job]) -> list[Job]:
        unmatched.difference_update(it for it in parts for job in candidates if matches(it, job))
        return [job for job in candidates if not words or any(matches(it, job) for it in parts)]

    found = matching(
        [*jobs.lints(), *jobs.checker_runs(debug, release), *jobs.checks(debug, release)]
    )
    found += [jobs.case_job(case, release) for case in (cases.values() if words else every_case())]
    builds = {build.name: build for build in jobs.builds()}
    if unmatched or not words:
        tests = replace(builds[jobs.TESTS], then=lambda: matching(list(jobs.rust_tests())))
        found += [tests, builds[jobs.GUEST], builds[jobs.NEWER_QEMU]]
    return jobs.with_builds(found, list(builds.values())), unmatched


def matches(word: str, job: Job) -> bool:
    is_kind = word in ("rust", "checker", "check", "lint")
    return job.name.startswith(f"{word} ") if is_kind else word in job.name


def save_costs(results: list[Result], is_whole: bool) -> None:
    """A job that did not run to its end keeps its row. A whole run drops those of jobs that are gone."""
    table, names = costs.read(), {result.job.name for result in results}
    if is_whole and any(name.startswith("rust ") for name in names):
        table = {name: cost for name, cost in table.items() if name in names}
    table |= {
        it.job.name: it.cost for it in results if it.outcome not in (FAILED, SKIPPED, NOT_RUN)
    }
    LOGS.mkdir(parents=True, exist_ok=True)
    costs.write(LOGS / costs.TABLE.name, table)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test.sh", description=__doc__)
    parser.add_argument("words", nargs="*", help=WORDS)
    parser.add_argument("--binary", type=Path, help="use this program, and build none")
    parser.add_argument("--jobs", type=int, help="run this many at once, and reserve no cores")
    parser.add_argument(
        "--ignore-load", action="store_true", help="fill the pools even if they are busy"
    )
    parser.add_argument(
        "--crowd",
        type=int,
        metavar="ROUNDS",
        help="run each job this often, in any order, and three for each core at once",
    )
    parser.add_argument(
        "--minutes", type=float, default=float("inf"), help="with --crowd, start no job after this"
    )
    options = parser.parse_intermixed_args()
    began = time.monotonic()
    found, unmatched = chosen(options.words, options.binary and options.binary.resolve(strict=True))
    if options.crowd:
        places = options.jobs or crowd.PLACES_PER_CORE * len(os.sched_getaffinity(0))
        results = crowd.Crowd(places, options.crowd, 60 * options.minutes).run(found)
        print(*crowd.tally(results), sep="\n")
    else:
        results = Queue(options.jobs, heeds_load=not options.ignore_load).run(found)
        save_costs(results, is_whole=not options.words)
        print(f"Each job's costs are in {LOGS / costs.TABLE.name}")
    cpu_seconds = sum(result.cost.cpu_seconds for result in results)
    print(f"It took {time.monotonic() - began:.0f} s, and {cpu_seconds:.0f} s of processor time.")
    for word in sorted(unmatched):
        print(f"No job is called {word}")
    return report.conclude(results) or int(bool(unmatched))


sys.exit(main())
