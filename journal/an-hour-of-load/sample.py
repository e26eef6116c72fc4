#!/usr/bin/env python3
"""Prints a line every 30 s of what the nodes under a lab's folder hold: sample.py FLOCKSHIFT CONFIG."""

import json
import re
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

binary, config = sys.argv[1], Path(sys.argv[2])


def nodes() -> list[tuple[Path, str]]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            line = (process / "cmdline").read_text().replace("\0", " ")
        except OSError:
            continue
        if str(config.parent) in line and " node run " in line:
            found.append((process, line))
    return found


began = time.time()
while config.exists():
    row: Counter[str] = Counter()
    for process, line in nodes():
        name = re.findall(r"(east|west)-(host-)?\d+", line)[0]
        kind = f"{name[0]}_{'hosts' if name[1] else 'nodes'}"
        try:
            status = (process / "status").read_text()
            row[f"{kind}_mb"] += int(re.findall(r"RssAnon:\s+(\d+)", status)[0]) // 1024
            row[f"{kind}_threads"] += int(re.findall(r"Threads:\s+(\d+)", status)[0])
            row[f"{kind}_descriptors"] += len(list((process / "fd").iterdir()))
        except (OSError, IndexError):
            continue
    for address in sys.argv[3:]:
        site, _, address = address.partition("=")
        try:
            page = urllib.request.urlopen(f"http://{address}/metrics", timeout=2).read().decode()
        except OSError:
            continue
        for metric, value in re.findall(r"^flockshift_catalog_(records|record_bytes) (\d+)", page, re.M):
            row[f"{site}_{metric}"] = max(row[f"{site}_{metric}"], int(value))
    for site in ("east", "west"):
        command = [binary, "--config", str(config), "--json", "status", site]
        reply = json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "{}")
        row[f"{site}_stored_mb"] = reply.get("stored_bytes", 0) // 10**6
    print(json.dumps({"s": round(time.time() - began), **dict(sorted(row.items()))}), flush=True)
    time.sleep(30)
