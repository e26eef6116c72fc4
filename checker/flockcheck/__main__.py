"""`run` records a run and then checks it. `check` checks a saved record."""

import argparse
import asyncio
import shutil
import signal
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from . import races, rules
from .client import World
from .history import Call, Crossing, History
from .record import Options, record

_SHOWN_PER_PROMISE = 4


def check(path: Path, outages: Path | None) -> bool:
    history = History.load(path)
    if outages:
        history.add_outages(outages)
    counts = races.count(history)
    for race, times in counts.items():
        print(f"{times:8} {race}")
    for crossing in history.all(Crossing):
        print(f"{crossing.carried:8} link bytes for {crossing.needed} needed: {crossing.case}")
    last_cycles = {c.args[1]: c.reply for c in history.all(Call) if c.args[0] == "gc" and c.ok}
    for site, cycle in last_cycles.items():
        if cycle.get("blocked_by"):
            print(f"note: collection at {site} ended blocked by {cycle['blocked_by']}")
    broken: dict[str, list[str]] = defaultdict(list)
    for violation in rules.violations(history):
        broken[violation.promise].append(violation.evidence)
    for promise, found in sorted(broken.items()):
        for evidence in found[:_SHOWN_PER_PROMISE]:
            print(f"BROKEN {promise} (1 of {len(found)}): {evidence}")
    missing = races.missing(history)
    if missing:
        print(f"NEVER HAPPENED: {'; '.join(missing)}")
    return not broken and not missing


def run(args: argparse.Namespace, seed: int) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"flockcheck-{seed}-", dir=args.dir)).resolve()
    world = World(args.binary.resolve(), args.config or folder / "lab/config.toml", folder, seed)
    options = Options(args.seconds, args.patience, not args.config, args.stop_early)
    print(f"seed {seed}: recording in {folder}", flush=True)
    try:
        asyncio.run(record(world, options))
    finally:
        world.history.save(folder / "record.jsonl")
        for data in folder.glob("lab/*/data") if not args.keep else ():
            shutil.rmtree(data)
    passed = check(folder / "record.jsonl", args.outages)
    if passed and not args.keep:
        shutil.rmtree(folder)
    verdict = "passed" if passed else f"FAILED; the record and logs are in {folder}"
    print(f"seed {seed}: {verdict}", flush=True)
    return passed


def main() -> bool:
    parser = argparse.ArgumentParser(prog="flockcheck", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    checking, running = commands.add_parser("check"), commands.add_parser("run")
    checking.add_argument("record", type=Path)
    for command in (checking, running):
        told = "lines of `SITE BEGIN END` in Unix time, for when several of a site's nodes crashed"
        command.add_argument("--outages", type=Path, help=told)
    add = running.add_argument
    add("binary", type=Path)
    add("--seed", type=int, default=1)
    add("--runs", type=int, default=1, help="how many seeds, one after another")
    add("--seconds", type=float, default=60, help="the least time under load and faults")
    add("--patience", type=float, default=180, help="seconds to finish once the faults stop")
    add("--config", type=Path, help="use these sites, named east and west, and inject no faults")
    add("--dir", type=Path, help="where to make the run's folder")
    add("--keep", action="store_true", help="keep that folder whole, even after a pass")
    add("--stop-early", action="store_true", help="end the load at the first violation")
    args = parser.parse_args()
    if args.command == "check":
        return check(args.record, args.outages)
    # So that the cluster is taken down when CI gives up on the run.
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    verdicts = [run(args, seed) for seed in range(args.seed, args.seed + args.runs)]
    return all(verdicts)


if __name__ == "__main__":
    sys.exit(not main())
