"""A flushed write to part of a block is kept while that block is only on nodes that the restored backup lacks.

In the control those nodes join again at once."""

import os

from cluster import uris
from nbd import Disk
from newer_nodes import NEW, found, grow, rejoin
from sites_by_hand import main
from verdict import need, until

PLACES = range(0, 4 << 20, 512 << 10)


def trial(s, control):
    def launch():
        return Disk(*uris(s.run("launch", "east:f", "--disks-only")).values(), timeout=60)

    def has_writes(flock):
        s.attempt("stop", f"east:{flock}", "--force")
        s.attempt("snapshot", f"east:{flock}")
        names = [it["name"] for it in s.run("show", f"east:{flock}")["snapshots"]]
        images = (s.export(f"east:{flock}@{name}")["vm"] for name in names)
        return any(all(image[at : at + 512] == sector for at in PLACES) for image in images)

    found(s)
    s.join("east", "h", "host")
    disk, sector = need(launch, 60, "the launch"), os.urandom(512)
    for at in PLACES:
        disk.write(at, sector)
    disk.flush()
    s.stop("h")
    s.run("site", "backup", "east", "backup.json")
    grow(s)
    s.stop("head"), s.restore("head", "backup.json"), s.start("head"), s.start("h")
    if control:
        rejoin(s, NEW)
    else:
        print(
            need(lambda: "f@one" in str(it := s.status("east")) and it["problems"], 60, "a survey")
        )
    need(lambda: all(it["ended"] for it in s.run("job", "ls", "east")["jobs"]), 60, "the jobs")
    print(s.attempt("restore", "east:f@one", timeout=60)[1], flush=True)
    if not control:
        rejoin(s, NEW)
    flocks = [it["name"] for it in s.run("ls", "east")["flocks"]]
    kept = until(lambda: list(filter(has_writes, flocks)), 20, 2)
    return bool(kept), f"of {flocks}, the writes are in {kept}"


main(trial)
