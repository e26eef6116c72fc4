#!/usr/bin/env python3
"""Checks a binary against the promises of 0.10.0, and prints a verdict on each. It needs root.

It keeps to 12 cores and ends within 10 minutes. It exits with 1 if a record shows a breach, and
with 2 if a part of the check failed or did not end. Known issues do not change its status.
"""

import argparse
import importlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPO, OLDER = HERE.parents[1], HERE.parent / "promise-record"
sys.dont_write_bytecode = True
sys.path += [str(REPO / "checker"), str(OLDER / "two-sites")]

CORES, AT_ONCE = 12, 12
# These only run cases of CI, or show a known issue.
LEFT_OUT = {
    *("dns_cases", "held_blocks_case", "slowing_cases", "refusal_cases", "latch_cases"),
    *("page", "last_release", "open_imports"),
}
LONG_TRIALS = ("filling", "voters", "queues", "copies", "moves", "stalled_copy", "vouching")

# Promises, whether they held, and what was seen.
Check = tuple[str, bool, str]


@dataclass
class Part:
    name: str
    source: str
    command: list[object]
    read: Callable[[Path], Iterator[Check]]
    status: int | None = None


def read_estate(folder: Path) -> Iterator[Check]:
    from estatecheck import rules
    from estatecheck.events import Record

    for outcome in rules.judge(Record.load(folder / "estate.jsonl")):
        yield outcome.promises, outcome.held, outcome.what


def read_wide(folder: Path) -> Iterator[Check]:
    for record in folder.glob("*/record"):
        for event in map(json.loads, record.read_text().splitlines()):
            if event["e"] == "rule":
                yield event["ids"], event["holds"], f"line {event['line']}: {event.get('saw')}"


def read_two_sites(folder: Path) -> Iterator[Check]:
    check = importlib.import_module("check")
    counts, broken = check.judge(check.load(folder / "run/record"))
    yield from ((promise, True, "") for promise in Counter(counts).elements())
    yield from ((promises, False, why) for promises, why, _ in broken)


def read_three_sites(folder: Path) -> Iterator[Check]:
    for verdict in (json.loads(it.read_text()) for it in folder.glob("*/verdict.json")):
        yield from ((promise, True, "") for promise in Counter(verdict["checked"]).elements())
        yield from ((text.split(":")[0], False, text) for text in verdict["bad"])


def parts(binary: Path, seed: int, limit: float) -> Iterator[Part]:
    """The longest first. Each command runs in a folder of its own."""
    python = [sys.executable, "-B"]
    for load, *flags in (("long", "--doctor"), ("brief",), ("streams",)):
        run = [*python, "-m", "estatecheck", "run", binary, "--seed", seed, "--load", load]
        times = [
            "--seconds",
            (limit * 0.55 - 60) / (2 if load == "streams" else 1),
            "--limit",
            limit - 50,
            "--dir",
            ".",
        ]
        yield Part(f"estate-{load}", "estate", [*run, *times, *flags], read_estate)
    # The first has a real guest that moves live, and counts the link's bytes.
    for name, load, *flags in (
        ("live", "flocks"),
        *((load, load, "--no-trials") for load in ("salvage", "catalog", "plans")),
    ):
        run = [OLDER / "two-sites/run.py", "--loads", load, "--seconds", 75, "--seed", seed]
        run += ["--no-known", "--dir", "run", *flags]
        yield Part(f"two-sites-{name}", "two-sites", run, read_two_sites)
    listed = subprocess.check_output([OLDER / "wide/trials.py", "--list"], text=True).split()
    trials = [*LONG_TRIALS, *(it for it in listed if it not in {*LONG_TRIALS, *LEFT_OUT})]
    loads = [
        Part(f"cross-{mode}", "cross", [OLDER / "wide/cross.py", seed, 60, mode], read_wide)
        for mode in ("faults", "holes,faults", "tiny,restore,faults")
    ]
    run = [OLDER / "three-sites/load.py", seed, "restore,unpair,cuts"]
    loads.append(Part("three-sites", "three-sites", run, read_three_sites))
    for name in trials:
        yield Part(f"trial-{name}", "trials", [OLDER / "wide/trials.py", name], read_wide)
        if name == LONG_TRIALS[-1]:
            yield from loads


def play(part: Part, folder: Path, scratch: str, deadline: float) -> None:
    """In a process namespace of its own, so that nothing outlives it."""
    folder.mkdir()
    alone = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    command = [*alone, "bash", "-c", '"$@"; exit $?', "bash", *map(str, part.command)]
    env = {**os.environ, "OUT": str(folder), "TMPDIR": scratch}
    began = time.monotonic()
    with (folder / "said").open("w") as said:
        try:
            if began < deadline:
                part.status = subprocess.call(
                    command, cwd=folder, env=env, stdout=said, stderr=said, timeout=deadline - began
                )
        except subprocess.TimeoutExpired:
            pass
    print(f"{part.name}: {part.status} after {time.monotonic() - began:.0f} s", file=sys.stderr)


def evidence() -> dict[str, dict[str, str]]:
    found: dict[str, dict[str, str]] = defaultdict(dict)
    for line in (HERE / "evidence.txt").read_text().splitlines():
        if not line.startswith("#"):
            promises, kind, text = (it.strip() for it in line.split("|"))
            for promise in promises.split():
                found[promise][kind] = text
    return found


def exists(test: str) -> bool:
    if (REPO / test).exists() or any(REPO.glob(f"cases/*/{test}.py")):
        return True
    return not subprocess.call(["grep", "-rqw", f"fn {test}", REPO / "crates", "--include=*.rs"])


def verdict(said: dict[str, str], checks: Counter[str], breaches: list[str]) -> tuple[str, str]:
    notes = [f"{count} by {source}" for source, count in checks.items()]
    notes = [", ".join(notes), *filter(None, [said.get("part")])] if notes else []
    notes += [said[kind] for kind in ("note", "withdrawn") if kind in said]
    tests = [f"`{it}`" for it in said.get("ci", "").split() if exists(it)]
    notes += [f"CI: {', '.join(tests)}"] * bool(tests)
    is_known = "known" in said and said["known"] in (REPO / "README.md").read_text()
    notes += [f"Open: `{said['known']}`"] if is_known else []
    if breaches:
        return "BROKEN in the record", ". ".join([f"{len(breaches)} breaches", *notes])
    choices = {
        "withdrawn": "withdrawn" in said,
        "broken, as a known issue": is_known,
        "held in the record": checks and "whole" in said and checks.keys() != {"trials"},
        "held in part": checks,
        "shown only by CI": tests,
        "not reached": True,
    }
    return next(name for name, fits in choices.items() if fits), ". ".join(notes)


def report(done: list[Part], out: Path) -> int:
    checks: dict[str, Counter[str]] = defaultdict(Counter)
    breaches: dict[str, list[str]] = defaultdict(list)
    troubles = []
    for part in done:
        seen = []
        try:
            seen = list(part.read(out / part.name))
        except (OSError, ValueError) as error:
            troubles.append(f"{part.name} left no whole record: {error}")
        for promises, held, what in seen:
            for promise in promises.split():
                checks[promise][part.source] += 1
                breaches[promise] += [] if held else [what]
        failed = [f"{promises}: {what[:300]}" for promises, held, what in seen if not held]
        troubles += [f"{part.name} saw a breach of {what}" for what in failed[:3]]
        if part.status != 0 and not failed:
            troubles.append(f"{part.name} {'failed' if part.status else 'did not end in time'}")
    rows, tally, said = [], Counter[str](), evidence()
    for promise in re.findall(r"(?m)^- ([A-Z]\d+)\.", (HERE / "promises.md").read_text()):
        name, note = verdict(said[promise], checks[promise], breaches[promise])
        tally[name] += 1
        rows.append(f"| {promise} | {name} | {note} |")
    summary = [f"- {name}: {count}" for name, count in tally.most_common()]
    summary += ["", f"{sum(it.status == 0 for it in done)} of {len(done)} parts passed.", ""]
    summary += [f"- {' '.join(it.split())}" for it in troubles]
    table = ["| Promise | Verdict | Checks and other evidence |", "|---|---|---|", *rows, ""]
    text = "\n".join(["# Verdicts on [the promises](promises.md)", "", *table, *summary])
    (out / "verdicts.md").write_text(text.rstrip() + "\n")
    print(text, f"The records and logs are in {out}", sep="\n")
    return 1 if any(breaches.values()) else 2 if troubles else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--seed", type=int, default=10_001)
    parser.add_argument("--dir", type=Path, help="a new folder for records [default: in /dev/shm]")
    parser.add_argument("--minutes", type=float, default=10, help="at least 7")
    parser.add_argument("--only", default="", help="a pattern for the names of the parts to run")
    args = parser.parse_args()
    if os.geteuid():
        parser.error("it needs root, for namespaces and loop devices")
    limit = args.minutes * 60 - 40
    deadline, binary = time.monotonic() + limit, args.binary.resolve()
    out = (args.dir or Path(tempfile.mkdtemp(prefix="verdicts-", dir="/dev/shm"))).resolve()
    out.mkdir(parents=True, exist_ok=True)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CORES:])
    guest = subprocess.check_output([REPO / "scripts/tiny-guest.sh"], text=True).strip()
    os.environ.update(FLOCKSHIFT_BIN=str(binary), PYTHONDONTWRITEBYTECODE="1", TINY_GUEST=guest)
    os.environ["TINY_GUEST_CACHE"] = str(Path(guest).parent)
    os.environ["PYTHONPATH"] = f"{REPO / 'checker'}:{OLDER / 'lib'}"
    chosen = [it for it in parts(binary, args.seed, limit) if re.search(args.only, it.name)]
    with tempfile.TemporaryDirectory(dir=out) as scratch, ThreadPoolExecutor(AT_ONCE) as pool:
        for future in [pool.submit(play, it, out / it.name, scratch, deadline) for it in chosen]:
            future.result()
    return report(chosen, out)


if __name__ == "__main__":
    sys.exit(main())
