#!/usr/bin/env python3
"""Runs many seeds of the simulation's `disasters` or `comebacks`, and cuts each failure down to the steps that it needs."""

import argparse
import os
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Program:
    file: Path
    scenario: str


@dataclass
class Run:
    seed: int
    steps: list[str]
    counts: dict[str, int]
    # Empty if the run passed.
    failure: str

    def kind(self) -> str:
        return next(
            (it for it in ("two writers", "lost writes") if it in self.failure), self.failure[-40:]
        )


def run(program: Program, seed: int, steps: list[str] | None = None) -> Run:
    with tempfile.TemporaryDirectory() as folder:
        env = os.environ | {"SIMULATION_CHILD_SEED": str(seed), "TMPDIR": folder}
        env |= {"STEPS": "; ".join(steps)} if steps else {}
        command = [str(program.file), "--exact", program.scenario, "--nocapture"]
        ended = subprocess.run(command, env=env, capture_output=True, text=True, check=False)

    def after(mark: str) -> list[str]:
        return [line.partition(mark)[2] for line in ended.stdout.splitlines() if mark in line]

    pairs = [pair.split("=") for line in after("outcome: ") for pair in line.split(", ")]
    failure = "" if pairs else [*after("failure: "), f"exit status {ended.returncode}"][0]
    return Run(seed, after("step: "), {what: int(count) for what, count in pairs}, failure)


def shrink(program: Program, failed: Run) -> Run:
    """Leaves out ever shorter stretches of steps, as long as the run still fails in the same way."""
    for length in (8, 4, 2, 1):
        for start in reversed(range(0, len(failed.steps), length)):
            if steps := failed.steps[:start] + failed.steps[start + length :]:
                shorter = run(program, failed.seed, steps)
                if shorter.failure and shorter.kind() == failed.kind():
                    failed = shorter
    return failed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "program", type=Path, help="what `cargo test -p flockshift-simulation --no-run` built"
    )
    parser.add_argument("seeds", nargs="+", help="each a number, or FIRST..END")
    parser.add_argument("--scenario", choices=["disasters", "comebacks"], default="disasters")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--shrink", action="store_true", help="cut each failure down")
    parser.add_argument("--stop-early", action="store_true", help="begin no seed after a failure")
    args = parser.parse_args()
    ends = [[int(it) for it in text.split("..")] for text in args.seeds]
    seeds = [seed for it in ends for seed in (range(*it) if len(it) == 2 else it)]

    program = Program(args.program, args.scenario)
    runs: list[Run] = []

    def attempt(seed: int) -> None:
        if args.stop_early and any(it.failure for it in runs):
            return
        runs.append(done := run(program, seed))
        if done.failure:
            done = shrink(program, done) if args.shrink else done
            steps = "; ".join(done.steps)
            print(
                f"seed {seed} FAILS {done.failure}\n    SEEDS={seed}..{seed + 1} STEPS='{steps}' "
                f"cargo test -p flockshift-simulation -- --exact {args.scenario} --nocapture",
                flush=True,
            )

    with ThreadPoolExecutor(args.jobs) as pool:
        list(pool.map(attempt, seeds))
    totals = sum((Counter(it.counts) for it in runs), Counter())
    for what in sorted(totals.keys() - {"trace"}):
        print(f"{what}: {totals[what]} in {sum(what in it.counts for it in runs)} seeds")
    failed = sorted(it.seed for it in runs if it.failure)
    print(f"{len(failed)} of {len(runs)} seeds failed: {failed}")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
