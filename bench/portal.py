#!/usr/bin/env python3
"""Times templates, `show`, `usage` and a console, on a small and a large flock.

portal.py BINARY [FLOCKS]     FLOCKS of one VM are made before `usage` is timed again
"""

from __future__ import annotations

import base64
import os
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "cases" / "lib"))
os.environ["FLOCKSHIFT_BIN"] = str(Path(sys.argv[1]).resolve())

from api_calls import Api
from cluster import Cluster, cluster, noise
from real_guests import kill_qemus, load, vm

RUNS = 5
SHELL = "exec < /dev/console; echo LISTENING; while read -r line; do :; done"


def timed(what: str, step: Callable[[int], Any], runs: int = RUNS) -> None:
    times = []
    for run in range(runs):
        began = time.monotonic()
        step(run)
        times.append(1000 * (time.monotonic() - began))
    median, load_now = statistics.median(times), os.getloadavg()[0]
    print(f"{what}: median {median:.0f} ms, worst {max(times):.0f} ms, at a load of {load_now:.0f}")


def templates(c: Cluster, name: str, vms: int, mib: int) -> None:
    image, seed = noise(c.scratch / "d.raw", mib), c.scratch / "user-data"
    seed.write_text("#cloud-config\n" + "".join(f"# {os.urandom(32).hex()}\n" for _ in range(60)))
    c.load("east", name, {f"vm{n}": {"d": image} for n in range(vms)}, "s")

    def launch(flock: str, *flags: object) -> None:
        reply = c.run("launch", f"east:{flock}", "--template", f"{name}0", "--disks-only", *flags)
        assert len(reply["vms"]) == vms

    clone = ["launch", f"east:{name}@s", "--disks-only", "--as"]
    timed(
        f"{name}: publish", lambda n: c.run("template", "publish", f"east:{name}@s", f"{name}{n}")
    )
    timed(f"{name}: launch --as", lambda n: c.run(*clone, f"{name}-clone{n}"))
    timed(f"{name}: launch --template", lambda n: launch(f"{name}-plain{n}"))
    timed(f"{name}: with --user-data", lambda n: launch(f"{name}-seeded{n}", "--user-data", seed))
    timed(f"{name}: show", lambda n: c.run("show", f"east:{name}-seeded{n}"))


def console(c: Cluster, api: Api) -> None:
    load(c, "east", "guest", vm(c.scratch, "vm", script=SHELL))
    c.run("launch", "east:guest")
    c.run("console", "east:guest", "vm", "--until", "LISTENING", "--timeout", "5m")
    timed("console --recent", lambda _: c.run("console", "east:guest", "vm", "--recent"))
    route = "/v1/flocks/guest/console"
    body = {"vm": "vm", **api.ok("POST", route, {"vm": "vm"})}
    cursor = api.ok("POST", f"{route}/read", body)["cursor"]

    def echo(number: int) -> None:
        nonlocal cursor
        api.ok("POST", f"{route}/write", {**body, "data": "eA==", "write_id": str(number)})
        while True:
            reply = api.ok("POST", f"{route}/read", {**body, "cursor": cursor})
            cursor = reply["cursor"]
            if b"x" in base64.b64decode(reply["data"]):
                return

    timed("a key and its echo, each on a new connection", echo, 50)


def main() -> None:
    count = int(sys.argv[2]) if len(sys.argv) > 2 else 500
    with cluster("--nodes", 3, "--hosts", 2) as c:
        api = Api(c.home, "east")
        try:
            console(c, api)
        finally:
            kill_qemus(c)
        templates(c, "small", 1, 4)
        timed("usage, 17 flocks", lambda _: c.run("usage", "east"))
        templates(c, "large", 50, 512)

        def found(number: int) -> None:
            route = f"/v1/flocks/f{number}/launch-template?project=p{number % 100}"
            api.ok("POST", route, {"template": "small0", "disks_only": True})

        with ThreadPoolExecutor(16) as pool:
            many = f"{count} launches by the API, 16 at once"
            timed(many, lambda _: list(pool.map(found, range(count))), 1)
        timed(f"usage, {count + 33} flocks", lambda _: c.run("usage", "east"))
        timed("the same by the API", lambda _: api.ok("GET", "/v1/usage?csv=true"))
        timed("usage of one project", lambda _: c.run("usage", "east", "--project", "p1"))


main()
