"""Among many schedules, routine copies have no jobs, and are ordinary snapshots to a lock and a failover. A full
quota and a silent host each bring the jobs back, which show what fails.

In the control there are few schedules, and every copy has a job."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from many_flocks import judged, require
from two_sites import block, get, jobs, make, put, snapshots
from verdict import CONTROL, conclude, need, until

OTHERS = 0 if CONTROL else 51
os.environ["FLOCKSHIFT_PROJECT"] = "acme"


def trial() -> str:
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:

        def protection(site: str):
            return c.run("show", f"{site}:shop")["protection"]

        def copy_of(data: bytes) -> tuple[str, bool]:
            """Writes, and names the first copy that has that. Says whether a job brought it."""
            put(c, "east:shop", data)
            began = time.monotonic()

            def covering() -> str | None:
                passed, it = time.monotonic() - began, protection("west")
                return it["snapshot"] if it["snapshot"] and it["age_s"] < passed else None

            name = need(covering, 180, "a copy of the write", 0.2)
            return name, any(job["snapshot"] == name for job in jobs(c, "west"))

        def routine_copy(text: str) -> str:
            def attempt() -> str | None:
                name, had_job = copy_of(os.urandom(4096) + block(text))
                return name if had_job == CONTROL else None

            name: str = until(attempt, 180)
            require(name, f"every copy {text} had a job")
            return name

        def fails_with(text: str) -> bool:
            put(c, "east:shop", os.urandom(4096))
            return text in (protection("east")["error"] or "")

        def add_schedule(flock: str) -> None:
            make(c, flock, mib=1)
            c.run("protect", f"east:{flock}", "--every", "1h")

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(add_schedule, [f"other{number}" for number in range(OTHERS)]))
        make(c, mib=1)
        host = c.run("launch", "east:shop", "--disks-only")["vms"][0]["host"]
        c.run("protect", "east:shop", "west", "--every", "1s", "--keep-last", 500)
        need(lambda: snapshots(c, "west:shop"), 180, "the first copy", 0.2)

        locked = routine_copy("at first")
        c.run("lock", f"west:shop@{locked}", "--until", "1h")
        require(not c.works("rm", f"west:shop@{locked}", "--yes"), "a locked copy was deleted")

        c.run("project", "set", "west", "acme", "--snapshots", 1)
        require(until(lambda: fails_with("quota"), 180, 0.5), "a full quota was not shown")
        count = len(snapshots(c, "west:shop"))
        made = len(snapshots(c, "east:shop"))
        need(lambda: fails_with("") and len(snapshots(c, "east:shop")) > made + 2, 180, "cuts", 0.5)
        require(len(snapshots(c, "west:shop")) == count, "copies have passed the quota")
        c.run("project", "set", "west", "acme", "--snapshots", "none")
        routine_copy("after the quota was lifted")

        pid = next(node["pid"] for node in c.nodes("east", "host") if node["name"] == host)
        os.kill(pid, signal.SIGSTOP)
        try:
            is_shown = until(lambda: host in (protection("east")["error"] or ""), 180, 0.5)
        finally:
            os.kill(pid, signal.SIGCONT)
        require(is_shown, f"a silent host was shown as {protection('east')['error']!r}")
        routine_copy("last")
        is_cleared = until(lambda: protection("east")["error"] is None, 180, 0.5)
        require(is_cleared, "a failure has outlasted its cause")

        c.run("site", "failover", "east", "west", "--force", "--even-if-up", "--match", "shop")
        require(get(c, "west:shop", offset=4096) == block("last"), "the failover lacks a write")
        return f"west runs on the last write, and has {len(snapshots(c, 'west:shop'))} snapshots"


conclude(judged(trial))
