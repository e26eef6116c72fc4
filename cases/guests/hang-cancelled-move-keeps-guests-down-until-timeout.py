"""A move that is cancelled while it waits for a guest to shut down boots the others again without waiting for `--timeout`.

In the control that timeout is short."""

from bios_disks import entry, write_disks
from client_tools import attempt
from cluster import cluster
from real_guests import console, kill_qemus, load, shown, vm
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        try:
            write_disks(c.scratch, 1)
            load(c, "east", "f", entry("db", "root"), vm(c.scratch, "web", more='after = ["db"]'))
            c.run("launch", "east:f")
            need(lambda: "FLOCK-READY" in console(c, "east:f", "web")(), 120, "the guest")
            timeout = "20s" if CONTROL else "1h"
            job = c.run("move", "east:f", "west", "--timeout", timeout, "--detach")["job"]
            need(lambda: shown(c, "east:f", "web")["state"] == "off", 90, "web to obey")
            status, said = attempt(c, "job", "cancel", job, timeout=40)
            is_back = until(lambda: shown(c, "east:f", "web")["state"] == "running", 30)
            view, web = c.run("job", "show", job), shown(c, "east:f", "web")["state"]
            return is_back, (
                f"`job cancel` exited with {status} ({said.get('error')}); "
                f"the job is {view['state']}; web is {web}"
            )
        finally:
            kill_qemus(c)


conclude(check)
