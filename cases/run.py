#!/usr/bin/env python3
"""Runs cases side by side. Fails if a fixed bug shows, or if any case cannot be set up."""

import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from suite import jobs, report
from suite.cases import Case, every_case, named
from suite.job import PASSED, Lane
from suite.queue import Queue


def kind(case: Case) -> str:
    return "open" if case.is_open else "long" if case.seconds else "short"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("names", nargs="*", help="names, areas or paths; all cases by default")
    parser.add_argument("--jobs", type=int, help="run this many at once, and reserve no cores")
    parser.add_argument("--repeat", type=int, default=1)
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--store", action="store_true", help="write the sites that they start from")
    parser.add_argument(
        "--only", choices=["long", "short", "open"], help="the first two are among the fixed cases"
    )
    options = parser.parse_intermixed_args()
    if unknown := [word for word in options.names if not named(word)]:
        parser.error(f"no such case or area: {', '.join(unknown)}")
    binary = jobs.Binary(options.binary.resolve(strict=True))
    cases = [case for word in options.names for case in named(word)] or every_case()
    cases = [case for case in cases * options.repeat if options.only in (None, kind(case))]
    flags = ["--control"] * options.control + ["--store"] * options.store
    found = [jobs.case_job(case, binary, flags) for case in cases]
    results = Queue(options.jobs).run(jobs.with_builds(found, jobs.builds()))
    return report.conclude(
        [it for it in results if it.job.lane is not Lane.BUILD or it.outcome != PASSED]
    )


if __name__ == "__main__":
    sys.exit(main())
