"""A guest that the last release started can be drained after the upgrade, as the changelog's step 5 says.

This one has `freeze`, a network card and the empty slot of a removed disk. The control begins on this release."""

from bridged_guests import bridged
from real_guests import console, kill_qemus, load, shown, vm
from upgraded_cluster import begin_on_last_release, upgrade
from verdict import conclude, enter_namespace, need

MORE = 'freeze = true\nnics = [{ mac = "52:54:00:0a:00:01", network = "public" }]'


def check():
    enter_namespace()
    present = begin_on_last_release()
    with bridged("--nodes", 1, "--link-nodes", 1, "--hosts", 2, "--cache", "64MiB") as c:
        try:
            spare = c.scratch / "spare.raw"
            spare.write_bytes(bytes(1 << 20))
            disk = f'{{ name = "spare", image = "{spare}" }}'
            load(c, "east", "f", vm(c.scratch, "a", more=MORE, disks=disk))
            c.run("disk", "rm", "east:f", "a", "spare", "--yes")
            c.run("launch", "east:f")
            need(lambda: "FLOCK-READY" in console(c, "east:f", "a")(), 180, "the guest to boot")
            upgrade(c, present)
            need(lambda: shown(c, "east:f", "a")["state"] == "running", 60, "the host's word")
            host = shown(c, "east:f", "a")["host"]
            c.works("node", "drain", "east", host, "--wait", timeout=300)
            now = shown(c, "east:f", "a")["host"]
            return now != host, f"the guest was on {host}, and is on {now} after its drain"
        finally:
            kill_qemus(c)


conclude(check)
