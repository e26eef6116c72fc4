#!/usr/bin/env python3
"""What kept snapshots cost the catalog.

history.py FLOCKSHIFT FLOCKS KEPT...

For each KEPT, it restores a voter with FLOCKS copies of that many scheduled snapshots. It prints the size of the voter's
file and of its process, which is also the link and storage node. A flock has 40 VMs, each with a network card, a disk
that changes every time, and a boot profile. The records are like a real schedule's, with roots that lead nowhere.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

VMS = 40
DISK_BYTES = 60 << 30
TABLES = "snapshot", "snapshot_outline", "pin", "flock"
Json = Any
binary, flocks = os.path.realpath(sys.argv[1]), int(sys.argv[2])
rng = random.Random(1)


def run(line: str) -> Json:
    done = subprocess.run([binary, "--json", *line.split()], capture_output=True, text=True)
    assert done.returncode == 0, f"{line}: {done.stderr}"
    return json.loads(done.stdout)


def sample_backup() -> Json:
    """Of a site with one flock, whose last snapshot a schedule made."""
    Path("disk.raw").write_bytes(rng.randbytes(8192))
    vms = (f'[[vm]]\nname = "vm{n}"\ndisks = [{{ name = "root", image = "disk.raw" }}]\n' for n in range(VMS))
    Path("shop.toml").write_text('name = "shop"\n' + "".join(vms))
    run("import shop.toml east")
    run("protect east:shop west --every 300d")
    while not run("show east:shop")["protection"]["snapshot"]:
        time.sleep(0.2)
    run("protect east:shop --off")
    lines = Path("lab/config.toml").read_text().splitlines()
    Path("lab/keyless.toml").write_text("\n".join(it for it in lines if not it.startswith("backup_key")))
    run("site backup east small.json --plain --config lab/keyless.toml")
    return json.loads(Path("small.json").read_text())


def root(size: int) -> Json:
    return {"size": size, "top": {"page": rng.randbytes(32).hex(), "blocks": rng.randrange(size // 4096)}}


def spec(sample: Json) -> Json:
    mac = "52:54:00:" + rng.randbytes(3).hex(":")
    ids = {key: str(uuid.UUID(bytes=rng.randbytes(16))) for key in ("uuid", "generation")}
    disks = [{"name": "root", "size": DISK_BYTES}]
    return {**sample, **ids, "disks": disks, "nics": [{"mac": mac, "bridge": "public"}]}


def history(tables: Json, kept: int) -> Iterator[tuple[str, str, Json]]:
    """The records to add, each with its table and key."""
    flock = tables["flock"]["default/shop"]
    imported, entry = flock["snapshots"]
    sample = tables["snapshot"][f"default/shop/{imported['label']['id']}"]
    for name in (f"copy{n}" for n in range(flocks)):
        vms, entries = [(spec(vm["spec"]), root(40000)) for vm in sample["vms"]], []

        def described(roots: list[Json]) -> Json:
            return {"vms": [{"spec": vm, "disks": [{"root": it, "profile": hot}]} for (vm, hot), it in zip(vms, roots)]}

        if outline := entry.get("outline"):
            yield "snapshot_outline", f"default/{name}/{outline}", described([{"size": 0, "top": None}] * VMS)
        for minute in range(kept):
            drawn, date = rng.randbytes(16).hex(), time.gmtime(time.time() - 60 * (kept - minute))
            label = {
                **entry["label"],
                "id": drawn,
                "name": time.strftime(f"auto-%Y%m%d-%H%M%S-{drawn[:6]}", date),
                "created": time.strftime(f"%Y-%m-%dT%H:%M:%S.{rng.randrange(10**9):09}Z", date),
            }
            entries.append({**entry, "label": label, "logical_bytes": rng.randrange(1 << 40)})
            roots, key = [root(DISK_BYTES) for _ in vms], f"default/{name}/{drawn}"
            yield "snapshot", key, {"outline": outline, "roots": roots} if outline else described(roots)
            pinned = [it for (_, profile), top in zip(vms, roots) for it in (top, profile)]
            yield "pin", f"snapshot/{key}", {"roots": pinned, "covered_by": None}
        copy = {"key": {"project": "default", "name": name}, "lineage": name, "disks": None, "snapshots": entries}
        yield "flock", f"default/{name}", {**flock, **copy, "standing": {**flock["standing"], "live": False}}


def write_backup(backup: Json, kept: int, file: IO[str]) -> dict[str, int]:
    """Returns the bytes that it has added to each table."""
    tables = backup["tables"]
    parts = {table: tempfile.TemporaryFile("w+", dir=".") for table in TABLES if table in tables}
    for table, key, record in history(tables, kept):
        parts[table].write(f',"{key}":' + json.dumps(record, separators=(",", ":")))
    added = {table: part.tell() for table, part in parts.items()}
    file.write(json.dumps({**backup, "tables": {}})[:-2])
    for table, part in parts.items():
        file.write(f'"{table}":' + json.dumps(tables.pop(table))[:-1])
        part.seek(0)
        while text := part.read(1 << 20):
            file.write(text)
        file.write("},")
        part.close()
    file.write(json.dumps(tables)[1:] + "}")
    return added


def voter() -> Json:
    return next(it for it in run("dev status --dir lab")["nodes"] if it["name"] == "east-1")


def measure(kept: int) -> Json:
    run("dev up --dir lab --nodes 1 --hosts 1 --link-nodes 1 --rtt 2ms")
    with open("large.json", "w") as file:
        plain = write_backup(sample_backup(), kept, file)
    os.kill(voter()["pid"], 9)
    time.sleep(1)
    run("site restore large.json --force --complete --dir lab/east-1/node")
    os.unlink("large.json")
    began = time.monotonic()
    subprocess.run([binary, "dev", "start", "east-1", "--dir", "lab"], capture_output=True)
    while subprocess.run([binary, "show", "east:copy0"], capture_output=True).returncode:
        assert time.monotonic() - began < 200, "the voter did not start"
    start_s = round(time.monotonic() - began, 1)
    assert len(run(f"show east:copy{flocks - 1}")["snapshots"]) == kept
    memory = int(Path(f"/proc/{voter()['pid']}/status").read_text().split("RssAnon:")[1].split()[0]) * 1024
    stored = max(it.stat().st_blocks * 512 for it in Path("lab/east-1").rglob("*.redb"))
    each = {table: size // (flocks * kept) for table, size in plain.items()}
    sizes = {"process_mb": memory, "file_mb": stored}
    return {"kept": kept, "json_bytes_each": each, "start_s": start_s} | {it: n // 10**6 for it, n in sizes.items()}


for count in sys.argv[3:]:
    with tempfile.TemporaryDirectory() as work:
        os.chdir(work)
        os.environ["FLOCKSHIFT_CONFIG"] = f"{work}/lab/config.toml"
        try:
            print(json.dumps(measure(int(count))), flush=True)
        finally:
            run("dev down --dir lab")
