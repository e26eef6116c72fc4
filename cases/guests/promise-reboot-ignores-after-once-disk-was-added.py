"""After a host reboots, its guests boot in `after` order, also one that came by a drain and has had a disk added."""

from pathlib import Path

from cluster import cluster
from real_guests import kill_qemus, load, qemus, shown, vm
from verdict import CONTROL, conclude, need


def started(c):
    found = {}
    for pid in qemus(c):
        try:
            line, stat = (
                Path(f"/proc/{pid}/cmdline").read_text(),
                Path(f"/proc/{pid}/stat").read_text(),
            )
        except OSError:
            continue
        for name in "db", "api", "app":
            if f"iam={name}" in line:
                found[name] = int(stat.rsplit(")", 1)[1].split()[19]) * 10
    return found


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--cache", "64MiB") as c:
        one, two = (node["name"] for node in c.nodes("east", "host"))
        c.run("node", "maintenance", "east", two, "on")
        load(
            c,
            "east",
            "f",
            vm(c.scratch, "db", "iam=db"),
            vm(c.scratch, "api", "iam=api", more='after = ["db"]'),
            vm(c.scratch, "app", "iam=app", more='after = ["api"]'),
        )
        c.run("launch", "east:f")
        c.run("node", "maintenance", "east", two, "off")
        need(
            lambda: all(
                "FLOCK-READY" in Path(shown(c, "east:f", n)["console"]).read_text(errors="replace")
                for n in ("db", "app")
            ),
            90,
            "the guests",
            1,
        )
        c.run("node", "drain", "east", one, "--wait")
        if not CONTROL:
            c.run("disk", "add", "east:f", "app", "data", "--size", "8MiB")
        gaps = []
        for _ in range(3):
            # The host loses power.
            c.kill(next(n for n in c.nodes("east", "host") if n["name"] == two))
            kill_qemus(c)
            need(lambda: not qemus(c), 20, "the guests to die")
            c.dev("start", two)
            at = need(lambda: len(now := started(c)) == 3 and now, 60, "both guests")
            gaps.append(at["app"] - at["api"])
            need(
                lambda: all(v["state"] == "running" for v in c.run("show", "east:f")["vms"]),
                60,
                "running",
            )
        return min(
            gaps
        ) >= 0, f"app is `after` api; its QEMU started this many ms after api's: {gaps}"


conclude(check)
