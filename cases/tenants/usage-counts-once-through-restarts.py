"""A project's hours lie between the clock's readings round its launches and stops, and stay the same through
the meter's reading, the death of each link node and a restart of the site. It learns nothing of another
project's data."""

import csv
import io
import re
import time
from math import isclose

from api_calls import Api, as_project, must
from cluster import cluster, noise
from verdict import conclude, need

CPUS = 50


def month() -> str:
    return time.strftime("%Y-%m", time.gmtime())


def check():
    with cluster("--nodes", 4, "--hosts", 1, "--rtt", "1ms") as c:
        first, file, faults = month(), c.scratch / "shop.toml", []
        noise(c.scratch / "d.raw", 4)
        disks = 'disks = [{ name = "d", image = "d.raw" }]'
        file.write_text(f'name = "shop"\n[[vm]]\nname = "db"\ncpus = {CPUS}\n{disks}\n')
        acme = as_project(c, "acme")

        def total(project: str, figure: str, site: str = "east") -> float:
            reports = [c.run("usage", site, "--month", it) for it in {first, month()}]
            return sum(
                it[figure] for r in reports for it in r["projects"] if it["project"] == project
            )

        for project in "007", "acme":
            c.run("import", file, "east", "--project", project)
            c.run("copy", "east:shop", "west", "--project", project)

        least = most = 0.0
        for node in c.nodes("east", "link"):
            asked = time.time()
            must(acme("launch", "east:shop", "--disks-only"))
            launched = time.time()
            c.kill(node)
            c.dev("start", node["name"])
            need(lambda: c.run("status", "east")["healthy"], 120, "a healthy site")
            least += time.time() - launched
            must(acme("stop", "east:shop", "--force"))
            most += time.time() - asked
        hours, sent = total("acme", "cpu_hours"), total("007", "link_sent_bytes")
        if not least <= hours * 3600 / CPUS <= most:
            faults.append(f"{hours * 3600 / CPUS} s are counted, not {least} to {most}")

        def metered() -> bool:
            text = Api(c.home, "east").ok("GET", "/metrics").decode()
            found = re.search(r'usage_cpu_hours{project="acme"} (\S+)', text)
            return month() != first or bool(found and isclose(float(found[1]), hours, rel_tol=1e-6))

        need(metered, 180, "a reading of the meter that has all those hours", pause=1)
        c.dev("down")
        c.dev("up")
        again = total("acme", "cpu_hours"), total("007", "link_sent_bytes")
        if not isclose(again[0], hours, rel_tol=1e-6) or again[1] != sent:
            faults.append(f"{hours} hours and {sent} bytes have become {again}")
        if min(sent, total("007", "link_received_bytes", "west")) < 4 << 20:
            faults.append(f"4 MiB crossed, and {sent} bytes are counted")

        # Its data was at west already, for the other project.
        (own,) = must(acme("usage", "west", "--month", month()))["projects"]
        if (own["snapshot_bytes"], own["link_received_bytes"]) != (4 << 20, None):
            faults.append(f"acme is told {own}")
        table = Api(c.home, "east").ok("GET", "/v1/usage?csv=true").decode()
        if [row["project"] for row in csv.DictReader(io.StringIO(table))] != ["'007", "acme"]:
            faults.append(f"the CSV is {table!r}")
        if "YYYY-MM" not in acme("usage", "east", "--month", "2027-13")[1]["error"]:
            faults.append("a 13th month is not refused")
        return not faults, "; ".join(faults) or f"{hours * 3600 / CPUS:.2f} s are counted once"


conclude(check)
