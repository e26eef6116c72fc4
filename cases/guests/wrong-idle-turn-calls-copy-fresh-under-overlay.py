"""At a site with over 50 schedules, a guest whose writes all go to an overlay must fail its schedule, as at a small site.

The flock's own disks then look unchanged, so its turns only note the time, and the standby's copy stays "fresh".
The disks hook stands in for libvirt. In the control the site has two schedules."""

import json
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster, noise
from hooks import set_hooks, status_by
from verdict import CONTROL, conclude, need, until


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "2ms") as c:
        on, overlay = c.scratch / "on", c.scratch / "overlay"
        set_hooks(
            c,
            c.nodes("east", "host")[0],
            start=f"#!/bin/sh\ntouch {on}\n",
            stop=f"#!/bin/sh\nrm -f {on}\n",
            status=status_by(str(on)),
            disks=f"#!/bin/sh\n[ ! -e {overlay} ] || echo vdb /backup.qcow2\n",
        )
        image = noise(c.scratch / "d.raw", 1)
        others = [f"other{number}" for number in range(1 if CONTROL else 52)]

        def add(name: str) -> None:
            c.load("east", name, {"a": {"d": image}}, "first")
            c.run("protect", f"east:{name}", "--every", "1h")

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(add, others))
        c.load("east", "f", {"a": {"d": image}}, "first")
        need(lambda: c.works("launch", "east:f", "--disks-only"), 120, "a launch")
        c.run("protect", "east:f", "west", "--every", "2s")

        def protection(site: str) -> dict:
            return dict(c.run("show", f"{site}:f")["protection"])

        need(lambda: c.works("show", "west:f"), 120, "the flock at west")
        need(lambda: protection("west")["snapshot"], 120, "the first copy")
        overlay.touch()
        need(lambda: not c.works("snapshot", "east:f"), 0, "a snapshot by hand to be refused")
        if until(lambda: "vdb" in (protection("east")["error"] or ""), 40, 0.5):
            return True, "the schedule fails, and names the disk"
        is_named = "vdb" in json.dumps(c.run("status", "east"))
        is_ready = c.works("site", "failover", "east", "west", "--dry-run", "--match", "f")
        return False, (
            f"after 40 s under an overlay the copy is {protection('west')['age_s']} s old; "
            f"status names the disk: {is_named}; the failover's dry run is ready: {is_ready}"
        )


conclude(check)
