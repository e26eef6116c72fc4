"""A VM boots only once the port of the one that it comes after listens, also if the host's agent is killed meanwhile.

One that is never ready holds the others only for its timeout, and says why. The guest opens its port when a disk is
added to it. In the control no agent is killed."""

import time

from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need

SCRIPT = """until pidof qemu-ga; do sleep 0.1; done; echo AGENT-UP
until [ -e /dev/vdb ]; do sleep 0.1; done; exec nc -l -p 5432"""


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--cache", "64MiB") as c:

        def state(name: str) -> tuple[str, bool | None]:
            it = shown(c, "east:f", name)
            return it["state"], it.get("ready")

        vms = [
            vm(
                c.scratch,
                "db",
                script=SCRIPT,
                agent=True,
                more="ready = 5432\nready_timeout = 3000",
            ),
            vm(c.scratch, "web", more='after = ["db"]'),
            vm(c.scratch, "mute", more='ready = "agent"\nready_timeout = 1'),
            vm(c.scratch, "late", more='after = ["mute"]'),
        ]
        load(c, "east", "f", *vms)
        c.run("launch", "east:f")
        need(lambda: "AGENT-UP" in console(c, "east:f", "db")(), 180, "the guest's agent")
        need(lambda: state("late")[0] == "running", 60, "the timeout")
        if "does not answer" not in (said := shown(c, "east:f", "mute")["error"] or ""):
            return False, f"of the guest that was never ready, it says {said!r}"
        if not CONTROL:
            host = c.nodes("east", "host")[0]
            c.kill(host)
            c.dev("start", host["name"])
            need(lambda: state("db")[0] == "running", 60, "the new agent")
        time.sleep(6)
        if (found := [state("db"), state("web")]) != [("running", False), ("starting", None)]:
            return False, f"before the port listened: {found}"
        c.run("disk", "add", "east:f", "db", "signal", "--size", "1MiB")
        need(lambda: state("web")[0] == "running", 120, "the second VM")
        c.run("export", "east:f", c.scratch / "out")
        is_kept = "ready = 5432" in (c.scratch / "out/flock.toml").read_text()
        return state("db") == ("running", True) and is_kept, f"db is {state('db')}"


conclude(check)
