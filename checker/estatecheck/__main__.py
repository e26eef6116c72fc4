"""`run` records a run, as root, and judges it. `check` judges a record, and `doctor` forges one."""

import argparse
import asyncio
import os
import resource
import signal
import sys
import tempfile
from pathlib import Path

from flockcheck import walled
from flockcheck.client import World
from flockcheck.load import FULL

from . import rules
from .doctor import doctor
from .estate import Estate
from .events import Record
from .run import record

_SHOWN = 12


def check(path: Path) -> bool:
    saved = Record.load(path)
    met, outcomes = rules.counts(saved), rules.judge(saved)
    print(*(f"{value:12.0f} {name}" for name, value in met.items()), sep="\n")
    broken = [it for it in outcomes if not it.held]
    for outcome in broken[:_SHOWN]:
        print(f"BROKEN {outcome.promises}: {outcome.what[:900]}")
    print(f"{len(broken)} of {len(outcomes)} checks failed, in {path}")
    if not met.get("reached its end"):
        print("CUT SHORT: clients.txt says what each client was waiting for")
    return not broken and bool(met.get("reached its end"))


def run(args: argparse.Namespace) -> bool:
    folder = (args.dir or Path(tempfile.mkdtemp(prefix="estatecheck-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    world = World(args.binary.resolve(), folder / "lab/config.toml", folder, args.seed, FULL)
    estate = Estate(world)
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # Sixteen nodes share a few cores.
    os.environ.setdefault("TOKIO_WORKER_THREADS", "2")
    walled.enter_namespaces()
    try:
        asyncio.run(record(estate, args.seconds, args.limit, args.load))
    finally:
        estate.record.save(folder / "estate.jsonl")
        world.history.save(folder / "commands.jsonl")
    return check(folder / "estate.jsonl") and (not args.doctor or doctor(folder / "estate.jsonl"))


def main() -> bool:
    parser = argparse.ArgumentParser(prog="estatecheck", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    for command in ("check", "doctor"):
        commands.add_parser(command).add_argument("record", type=Path)
    add = commands.add_parser("run").add_argument
    add("binary", type=Path)
    add("--seed", type=int, default=1)
    add("--seconds", type=float, default=240, help="the time under load and faults")
    add("--limit", type=float, default=520, help="seconds after which the run is cut short")
    add("--load", choices=("brief", "long", "streams"), default="brief")
    add("--doctor", action="store_true", help="then forge the record, which needs --load long")
    add("--dir", type=Path, help="a new folder for the record and the nodes' logs")
    args = parser.parse_args()
    if args.command == "run":
        return run(args)
    return check(args.record) if args.command == "check" else doctor(args.record)


if __name__ == "__main__":
    sys.exit(not main())
