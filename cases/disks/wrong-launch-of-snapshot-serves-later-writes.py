"""`launch FLOCK@SNAP` gives the snapshot's bytes or is refused, also if the later writes are only in a dead host's journal."""

import time

from client_tools import attempt
from cluster import cluster, uris
from nbd import Disk
from verdict import CONTROL, conclude, need


def write(uri, data):
    disk = Disk(uri)
    disk.write(0, data * 1024)
    disk.flush()
    disk.close()


def check():
    with cluster("--nodes", 3, "--hosts", 2, "--rtt", "20ms", "--cache", "64MiB") as c:
        file = c.scratch / "f.toml"
        file.write_text(
            'name = "f"\n[[vm]]\nname = "a"\ndisks = [{ name = "root", size = "8MiB" }]\n'
        )
        c.run("import", file, "east")
        launched = c.run("launch", "east:f", "--disks-only")
        write(uris(launched)["a", "root"], b"good")
        c.run("snapshot", "east:f@good")
        write(uris(launched)["a", "root"], b"late")
        host = launched["vms"][0]["host"]
        c.kill(next(node for node in c.nodes("east", "host") if node["name"] == host))
        need(
            lambda: c.run("show", "east:f")["vms"][0]["state"] == "unknown",
            20,
            "the host to be missed",
        )
        time.sleep(2)
        if CONTROL:
            c.run("stop", "east:f", "--force")
        status, reply = attempt(c, "launch", "east:f@good", "--disks-only")
        if status:
            return "has changed since" in reply["error"], f"refused: {reply['error']}"
        held = Disk(uris(reply)["a", "root"]).read(0, 4)
        return (
            held == b"good",
            f"`launch east:f@good` succeeded on {reply['vms'][0]['host']}, and the disk reads {held}",
        )


conclude(check)
