"""A running guest outlives a `node drain` of its host, also after its project's network was revoked.

It needs root, for a bridge in a network namespace of its own."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from cluster import cluster
from real_guests import console, load, qemus, shown, vm
from verdict import (
    CONTROL,
    conclude,
    enter_namespace,
    need,
    until,
)

enter_namespace()


def check():
    with tempfile.TemporaryDirectory() as etc:
        os.mkdir(f"{etc}/qemu")
        Path(etc, "qemu/bridge.conf").write_text("allow br0\n")
        subprocess.run(
            f"""mount -t overlay -o lowerdir={etc}:/etc none /etc && ip link set lo up &&
            ip link add br0 type bridge && ip link set br0 up""",
            shell=True,
            check=True,
        )
        os.environ["FLOCKSHIFT_PROJECT"] = "acme"
        with cluster("--nodes", 3, "--hosts", 2) as c:
            c.run("network", "set", "east", "public", "--bridge", "br0")
            c.run("network", "grant", "east", "public", "acme")
            nics = 'nics = [{ mac = "52:54:00:0a:00:01", network = "public" }]'
            load(c, "east", "f", vm(c.scratch, "a", "flock=write", more=nics))
            c.run("launch", "east:f")
            log, host = console(c, "east:f", "a"), shown(c, "east:f", "a")["host"]
            need(lambda: "FLOCK-WROTE 5" in log(), 90, "the guest")
            if not CONTROL:
                c.run("network", "revoke", "east", "public", "acme")
            c.run("node", "drain", "east", host)

            def drains():
                return [job for job in c.run("job", "ls", "east")["jobs"] if job["kind"] == "drain"]

            job = need(
                lambda: [job for job in drains() if job["state"] in ("done", "failed")],
                90,
                "the drain",
            )[0]
            time.sleep(5)
            now = shown(c, "east:f", "a")
            line = f"the drain is {job['state']} ({job.get('error')}); the VM's state is {now.get('state')}, with {len(qemus(c))} QEMUs left"
            if now.get("state") != "running":
                return False, line
            log = console(c, "east:f", "a")
            before = log().count("FLOCK-WROTE")
            rebooted = "boot 2" in log()
            return bool(
                until(lambda: log().count("FLOCK-WROTE") > before, 20)
            ) and not rebooted, line


conclude(check)
