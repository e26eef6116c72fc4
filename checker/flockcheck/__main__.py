"""`run` records runs and then checks them. `check` checks a saved record."""

import argparse
import asyncio
import ctypes
import multiprocessing
import os
import shutil
import signal
import sys
import tempfile
import traceback
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from . import halfway, races, rules, walled
from .client import Client, World
from .cluster import Cluster, delete
from .history import Call, Crossing, CutShort, Fault, History, Io, Session
from .load import FULL, LIGHT
from .machines import Machines
from .processes import Processes
from .record import Options, record

_SHOWN_PER_PROMISE = 4
_NEW_USER_AND_NETWORK_NAMESPACES = 0x5000_0000


@dataclass
class Verdict:
    passed: bool = False
    races: dict[str, int] = field(default_factory=dict)
    lines: list[str] = field(default_factory=list)


def _table(counts: dict[str, int]) -> Iterator[str]:
    return (f"{times:8} {race}" for race, times in counts.items())


def check(path: Path, outages: Path | None) -> Verdict:
    history = History.load(path)
    if outages:
        history.add_outages(outages)
    counts = races.count(history)
    lines = list(_table(counts))
    for crossing in history.all(Crossing):
        lines += [f"{crossing.carried:8} link bytes for {crossing.needed} needed: {crossing.case}"]
        if crossing.chunks_needed is not None:
            pause = f"no node silent for over {crossing.slowest_answer:.2f} s"
            lines += [f"{crossing.chunks:8} chunks for {crossing.chunks_needed} needed, {pause}"]
    steady = {s.id for s in history.all(Session) if s.flock.startswith("steady")}
    if waits := [io.end - io.begin for io in history.all(Io) if io.session in steady and io.ok]:
        lines += [f"note: with two storage nodes down, a request took up to {max(waits):.1f} s"]
    for fault in sorted(history.all(Fault), key=lambda it: it.begin - it.end)[:3]:
        place, took = fault.site or "both sites", fault.end - fault.begin
        lines += [f"note: `{fault.kind}` at {place} took {took:.0f} s, healing included"]
    last_cycles = {c.args[1]: c.reply for c in history.all(Call) if c.args[0] == "gc" and c.ok}
    for site, cycle in last_cycles.items():
        if cycle.get("blocked_by"):
            lines += [f"note: collection at {site} ended blocked by {cycle['blocked_by']}"]
    broken: dict[str, list[str]] = defaultdict(list)
    for violation in rules.violations(history):
        broken[violation.promise].append(violation.evidence)
    for promise, found in sorted(broken.items()):
        for evidence in found[:_SHOWN_PER_PROMISE]:
            lines += [f"BROKEN {promise} (1 of {len(found)}): {evidence}"]
    if (missing := races.missing(history)) and not broken:
        lines += [f"NEVER HAPPENED: {'; '.join(missing)}"]
    if cut_short := history.all(CutShort):
        lines += ["CUT SHORT: the record has been checked, but the run did not reach its end"]
    return Verdict(not broken and not missing and not cut_short, counts, lines)


def _enter_own_network() -> None:
    user, group = os.getuid(), os.getgid()
    if ctypes.CDLL(None, use_errno=True).unshare(_NEW_USER_AND_NETWORK_NAMESPACES):
        raise OSError(ctypes.get_errno(), "--machines needs user and network namespaces")
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"0 {user} 1")
    Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    os.environ["PATH"] += ":/usr/sbin:/sbin"


def _needs_root(args: argparse.Namespace) -> bool:
    return any(kind in halfway.ALL for kind in args.only or ())


def run(args: argparse.Namespace, seed: int) -> Verdict:
    """One seed, in a process of its own."""
    folder = Path(tempfile.mkdtemp(prefix=f"flockcheck-{seed}-", dir=args.dir)).resolve()
    config, load = args.config or folder / "lab/config.toml", LIGHT if args.machines else FULL
    world = World(args.binary.resolve(), config, folder, seed, load)
    print(f"seed {seed}: recording in {folder}", flush=True)
    overtime = load.overtime_seconds if args.overtime is None else args.overtime
    options = Options(
        args.seconds,
        overtime,
        args.patience,
        args.limit,
        args.stop_early,
        args.fast_link,
        args.only,
        args.restores,
        args.plans,
    )
    cluster: Cluster | None = None
    trouble = []
    try:
        if args.machines:
            Machines.build_image(world.binary, folder)
            _enter_own_network()
            cluster = Machines(Client(world, "lab"))
        elif _needs_root(args):
            walled.enter_namespaces()
            cluster = walled.Walled(Client(world, "lab"), args.nodes, args.link_nodes)
        elif not args.config:
            cluster = Processes(Client(world, "lab"), args.nodes, args.link_nodes)
        asyncio.run(record(world, cluster, options))
    except Exception:
        trouble = [traceback.format_exc()]
    finally:
        world.history.save(folder / "record.jsonl")
        for pattern in ("lab/*/data", "lab/*/system", "*-old-data", "initrd.img", "template"):
            for path in folder.glob(pattern) if not args.keep else ():
                delete(path)
    verdict = Verdict(lines=trouble) if trouble else check(folder / "record.jsonl", args.outages)
    if verdict.passed and not args.keep:
        shutil.rmtree(folder)
    outcome = "passed" if verdict.passed else f"FAILED; the record and logs are in {folder}"
    verdict.lines += [f"seed {seed}: {outcome}"]
    return verdict


def _interrupt(*_: object) -> None:
    """Only once, so that a second signal cannot keep a cluster from being taken down."""
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: None)
    sys.exit("interrupted")


def run_all(args: argparse.Namespace) -> bool:
    # The workers inherit this, and the pool passes a SIGTERM on to them.
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, _interrupt)
    total: Counter[str] = Counter()
    passed = 0
    seeds = range(args.seed, args.seed + args.runs)
    pool = multiprocessing.get_context("fork").Pool(args.jobs, maxtasksperchild=1)
    with pool:
        for verdict in pool.imap_unordered(partial(run, args), seeds):
            print(*verdict.lines, sep="\n", flush=True)
            total.update(verdict.races)
            passed += verdict.passed
        pool.close()
        pool.join()
    if args.runs > 1:
        print("in all:", *_table(total), f"{passed} of {args.runs} seeds passed", sep="\n")
    return bool(passed == args.runs)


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
    add("--runs", type=int, default=1, help="how many seeds")
    add("--jobs", type=int, default=1, help="how many of them run side by side")
    add("--seconds", type=float, default=60, help="the least time under load and faults")
    add("--overtime", type=float, help="the most time after that for the intended races to happen")
    add("--limit", type=float, help="seconds after which the run is cut short, checked and failed")
    add("--patience", type=float, default=180, help="seconds to finish once the faults stop")
    add("--nodes", type=int, default=5, help="storage nodes in each site of processes")
    add("--link-nodes", type=int, default=3, help="how many of those are link nodes too")
    add("--only", action="append", metavar="FAULT", help="skip the trials, and deal only these")
    add("--dir", type=Path, help="where to make the run's folder")
    add("--keep", action="store_true", help="keep that folder whole, even after a pass")
    add("--stop-early", action="store_true", help="end the load at the first violation")
    add = running.add_mutually_exclusive_group().add_argument
    add("--fast-link", action="store_true", help="after the trials, 10 Gbit/s and large copies")
    told = "skip the trials, and deal only cuts within a site and stalled disks; needs root"
    add("--halfway", dest="only", action="store_const", const=list(halfway.ALL), help=told)
    add("--restores", type=int, default=0, help="only restore this many backups made under load")
    add("--plans", action="store_true", help="skip the trials, and load the sites with plans")
    add("--machines", action="store_true", help="give each node an emulated machine of its own")
    add("--config", type=Path, help="use these sites, named east and west, and inject no faults")
    args = parser.parse_args()
    if args.command == "run":
        if args.link_nodes >= args.nodes:
            parser.error("--nodes must be above --link-nodes, since only other nodes are drained")
        if _needs_root(args) and (args.machines or args.config or {*args.only} - {*halfway.ALL}):
            parser.error("the faults of --halfway mix with no others, and only on processes")
        if _needs_root(args) and os.geteuid():
            print(f"SKIPPED, for lack of root: {', '.join(args.only)}")
            return True
        return run_all(args)
    verdict = check(args.record, args.outages)
    print(*verdict.lines, sep="\n")
    return verdict.passed


if __name__ == "__main__":
    sys.exit(not main())
