# Takes 2 minutes
"""While a node is given up, a flock that was set to a snapshot which was collected after the catalog's backup can be set back.

That snapshot is out of reach until the node is removed, and lost from then on. Needs cc. In the control no node dies."""

import os

from cluster import uris
from given_up import give_up
from nbd import Disk
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def write(data):
        disk = Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), timeout=20)
        disk.write(0, data), disk.flush(), disk.close()

    s.site("east", {"e": "catalog,link,host", **{f"s{n}": "storage" for n in range(1, 5)}})
    if not control:
        give_up(s, "s4", "s1")
    image = {"vm": os.urandom(2 << 20)}
    s.load("east", "f", image)
    write(os.urandom(1 << 20))
    s.run("stop", "east:f"), s.run("snapshot", "east:f@gone"), s.run("restore", "east:f@one")
    s.run("site", "backup", "east", "backup.json")
    for snapshot in s.run("show", "east:f")["snapshots"]:
        if snapshot["name"] != "one":
            s.run("rm", f"east:f@{snapshot['name']}", "--yes")
    need(lambda: s.run("gc", "east")["bytes_freed"] > 1 << 20, 30, "the collection")
    s.run("gc", "east"), s.run("gc", "east")
    s.stop("e"), s.restore("e", "backup.json"), s.start("e")
    jobs_end(s, "east", 90)

    need(lambda: s.run("restore", "east:f@gone"), 60, "the first restore")
    write(os.urandom(512))
    print(s.attempt("stop", "east:f", "--force", timeout=30)[1])
    done, said = s.attempt("restore", "east:f@one", timeout=30)
    if not done or s.export("east:f") != image:
        return False, f"restore: {said}"

    def is_lost():
        return "default/f@gone" in s.status("east")["damaged"]

    if not control:
        if is_lost():
            return False, "the snapshot was called lost without the word of s4"
        s.run("node", "remove", "east", "s4", "--force")
    return bool(until(is_lost, 60)), f"set back; damaged: {s.status('east')['damaged']}"


main(trial)
