"""A drain that meets a live move says so, and that move still brings the guest."""

from pathlib import Path

from cluster import cluster
from real_guests import console, load, qemus, shown, vm
from two_sites import jobs
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--link", "10mbit", "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        c.run("launch", "east:f")
        need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 120, "the guest")
        host = shown(c, "east:f", "a")["host"]

        def is_landing():
            return any("west-host" in Path(f"/proc/{pid}/cmdline").read_text() for pid in qemus(c))

        def drains():
            all_drains = (it for it in jobs(c, "east") if it["kind"] == "drain")
            return [it for it in all_drains if it["state"] in ("done", "failed")]

        if not CONTROL:
            move = c.run("move", "east:f", "west", "--live", "--max-pause", "30s", "--detach")
            need(is_landing, 120, "the destination's QEMU")
        c.run("node", "drain", "east", host)
        error = need(drains, 120, "the drain's end")[0].get("error")
        if error and "another job" not in str(error):
            return False, f"the drain said: {error}"
        has_moved = CONTROL or c.works("job", "wait", move["job"], timeout=300)
        return has_moved, f"the drain said: {error}; the guest has moved: {has_moved}"


conclude(check)
