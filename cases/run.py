#!/usr/bin/env python3
"""Runs cases side by side. Fails if a fixed bug shows, or if any case cannot be set up."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from statistics import fmean

from areas import HERE, Case, every_case, named
from lib.verdict import RIGHT, SKIPPED, WRONG

ROOT = HERE.parent
TIME_LIMIT_S = 1000


def kind(case: Case) -> str:
    return "open" if case.is_open else "long" if case.seconds else "short"


def outcome_of(case: Case, status: int, control: bool) -> str:
    if status == SKIPPED:
        return "skipped"
    if case.is_open and not control:
        return {RIGHT: "open, missed", WRONG: "open"}.get(status, "failed")
    return "passed" if status == RIGHT else "failed"


def runnable_threads() -> float:
    """The machine's mean over a fifth of a second. Its load average lags by a minute."""
    counts = []
    for _ in range(10):
        time.sleep(0.02)
        counts.append(int(Path("/proc/loadavg").read_text().split()[3].split("/")[0]))
    return fmean(counts)


class Gate:
    """Holds the next case back while the machine is overloaded, as `make --max-load` does.

    A case's limits presume that its emulated guests get about a core each. A third of the jobs
    always run, or a machine that others keep busy would take the cases one by one."""

    def __init__(self, max_load: int | None, jobs: int) -> None:
        self.max_load, self.least, self.queue = max_load, jobs // 3, threading.Lock()
        self.inside: list[Case] = []

    @contextmanager
    def admit(self, case: Case) -> Iterator[None]:
        with self.queue:
            while (
                self.max_load
                and len(self.inside) > self.least
                and runnable_threads() > self.max_load
            ):
                pass
            self.inside.append(case)
        try:
            yield
        finally:
            self.inside.remove(case)


def prepare(cases: list[Case]) -> None:
    """A case in a network of its own can download nothing."""
    upgrades = any("last_release" in case.path.read_text() for case in cases)
    for script in ["scripts/tiny-guest.sh", *["scripts/old-release.sh"] * upgrades]:
        subprocess.run([script], cwd=ROOT, check=True, stdout=subprocess.DEVNULL)


def run(case: Case, binary: Path, control: bool) -> tuple[str, str]:
    """Returns the outcome, and the report that it has printed."""
    scratch = Path(tempfile.mkdtemp(prefix="c"))
    scratch.chmod(0o755)
    command = ["timeout", "-k", "30", str(TIME_LIMIT_S), sys.executable, str(case.path)]
    env = {
        **os.environ,
        "FLOCKSHIFT_BIN": str(binary),
        "PYTHONPATH": str(HERE / "lib"),
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONUNBUFFERED": "1",
        "TMPDIR": str(scratch),
    }
    began = time.monotonic()
    # A file, since a pipe would stay open for as long as any node that the case left behind.
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        status = subprocess.call(
            command + ["--control"] * control,
            cwd=ROOT,
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            # Linux shares the CPU by session, and each QEMU has its own.
            start_new_session=True,
        )
        log.seek(0)
        output = log.read().strip()
    shutil.rmtree(scratch, ignore_errors=True)
    outcome = outcome_of(case, status, control)
    said = output if outcome == "failed" else output.rpartition("\n")[2][:200]
    report = f"{outcome:15} {time.monotonic() - began:4.0f} s  {case.path.stem}: {said}"
    print(report, flush=True)
    return outcome, report


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("names", nargs="*", help="names, areas or paths; all cases by default")
    parser.add_argument("--jobs", type=int, default=max(1, (os.cpu_count() or 1) * 3 // 4))
    parser.add_argument("--max-load", type=int, help="start no case while more threads want a core")
    parser.add_argument("--repeat", type=int, default=1)
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument(
        "--only", choices=["long", "short", "open"], help="the first two are among the fixed cases"
    )
    options = parser.parse_intermixed_args()
    binary = options.binary.resolve(strict=True)
    if unknown := [word for word in options.names if not named(word)]:
        parser.error(f"no such case or area: {', '.join(unknown)}")
    cases = [case for word in options.names for case in named(word)] or every_case()
    cases = sorted(cases, key=lambda case: -case.seconds) * options.repeat
    cases = [case for case in cases if options.only in (None, kind(case))]
    prepare(cases)
    gate = Gate(options.max_load, options.jobs)

    def in_turn(case: Case) -> tuple[str, str]:
        with gate.admit(case):
            return run(case, binary, options.control)

    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(in_turn, cases))
    # Once more, since the end of a long log may be all that is kept.
    for outcome, report in results:
        if outcome == "failed":
            print(f"\n{report}")
    counts = Counter(outcome for outcome, _ in results)
    still_open = sum(count for outcome, count in counts.items() if outcome.startswith("open"))
    print(f"{still_open} expected to fail, of which {counts['open']} showed their bug")
    print(
        f"cases: {counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped"
    )
    return int(counts["failed"] > 0)


if __name__ == "__main__":
    sys.exit(main())
