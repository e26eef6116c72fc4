# Expected to fail: see the README's known issues.
"""A drain leaves a guest of a start hook running. That holds too if a `launch` had failed earlier, while
the hypervisor's daemon was down, and the drain meets a restart of the agent. With --control the daemon
is never down."""

import subprocess
import time

from cluster import cluster, noise
from hooks import set_hooks
from reconnecting_qemu import Hypervisor
from two_sites import jobs, uri
from verdict import CONTROL, SetUpFailed, conclude, need

# As the packaged hooks, these fail while their daemon does not answer.
HEAD = "#!/bin/sh\n[ ! -e {0}/down ] || {{ echo no daemon >&2; exit 1; }}\non={0}/{1}.$2.on\n"
HOOKS = dict(start="touch $on", stop="rm -f $on", status="[ -e $on ] && echo on || echo off")


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 2) as c:
        images = {it: {"d": noise(c.scratch / f"{it}.raw", 1)} for it in ("db", "web")}
        file = c.flock_file("east", "shop", images)
        file.write_text(file.read_text() + 'after = ["db"]\n')
        c.run("import", file, "east")
        for node in c.nodes("east", "host"):
            head = HEAD.format(c.scratch, node["name"])
            set_hooks(c, node, node["name"], **{it: f"{head}{HOOKS[it]}\n" for it in HOOKS})
        need(lambda: c.run("status", "east")["healthy"], 30, "the hosts")
        host = c.run("launch", "east:shop", "--disks-only")["vms"][1]["host"]
        guest = Hypervisor(uri(c, "east:shop", "web"))
        try:
            for attempt in range(1, 61):
                if not guest.write(attempt):
                    raise SetUpFailed("the guest cannot write")
                if not CONTROL:
                    (c.scratch / "down").touch()
                c.works("launch", "east:shop", "--disks-only")
                (c.scratch / "down").unlink(missing_ok=True)

                c.kill(next(it for it in c.nodes("east", "host") if it["name"] == host))
                start = [c.program, "dev", "start", host, "--dir", c.home]
                with subprocess.Popen(start, stdout=subprocess.DEVNULL):
                    time.sleep(attempt % 20 * 0.003)
                    c.run("node", "drain", "east", host)
                need(lambda: all(it["ended"] for it in jobs(c, "east")), 60, "the drain")
                now = c.run("show", "east:shop")["vms"][1]["host"]
                if now != host and (c.scratch / f"{host}.web.on").exists():
                    states = {it["state"] for it in jobs(c, "east") if it["kind"] == "drain"}
                    return False, (
                        f"drain {attempt} gave web to {now} while its guest is on at {host}; "
                        f"the drains ended as {states}; it can write: {guest.write(9, seconds=3)}"
                    )
                c.run("node", "maintenance", "east", host, "off")
            return True, "60 drains left the guest running"
        finally:
            guest.close()


conclude(check)
