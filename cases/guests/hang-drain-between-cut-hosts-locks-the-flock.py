"""A drain whose two hosts cannot reach each other fails or can be called off, so the flock's snapshots go on."""

import os
import re
import signal
from pathlib import Path

from partitioned_sites import main
from real_guests import qemus, vm
from verdict import need, until


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "h1": "host", "h2": "host"})
    file = sites.home / "shop.toml"
    file.write_text('name = "shop"\n' + vm(sites.home, "db"))
    sites.run("import", file, "east")
    guest = sites.run("launch", "east:shop")["vms"][0]
    try:
        need(lambda: re.search("FLOCK-READY", Path(guest["console"]).read_text()), 180, "the boot")
        if not control:  # Both still reach every other node.
            sites.cut(["h1"], ["h2"])
        sites.run("node", "drain", "east", guest["host"])

        def drain():
            return next(
                job for job in sites.run("job", "ls", "east")["jobs"] if job["kind"] == "drain"
            )

        if not until(lambda: drain()["ended"], 100, 1):
            print("status:", {key: sites.status("east")[key] for key in ("state", "problems")})
            print("job cancel:", sites.attempt("job", "cancel", drain()["job"]))
            print(
                "maintenance off:",
                sites.attempt("node", "maintenance", "east", guest["host"], "off"),
            )
        is_saved, said = sites.attempt("snapshot", "east:shop", timeout=45)
        job = drain()
        return (
            is_saved,
            f"the drain is {job['state']}, with the error {job['error']}; snapshot: {said}",
        )
    finally:
        sites.attempt("stop", "east:shop", "--force")
        until(lambda: not qemus(sites), 30)
        for pid in qemus(sites):
            print("a QEMU outlived `stop --force` by 30 s")
            os.kill(pid, signal.SIGKILL)


main(trial)
