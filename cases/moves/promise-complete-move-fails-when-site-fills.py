"""A `--when complete` move that is under way stalls when its destination fills, and goes on once there is room. Needs root."""

import os
import subprocess

from partitioned_sites import ALL, main
from small_disks import own_disk, unmounting
from verdict import need


def trial(sites, control):  # In the control the move is an ordinary one.
    disk = own_disk(sites, "ws", 200)
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link,host", "ws": "storage"})
    sites.run("site", "pair", "east", "west")
    sites.run("link", "cap", "east", "west", "16mbit")
    sites.load("east", "shop", {"a": os.urandom(48 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    when = "ready" if control else "complete"
    job = sites.run("move", "east:shop", "west", "--detach", "--when", when)["job"]
    need(lambda: sites.status("west")["stored_bytes"] > 4 << 20, 60, "the first data")
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other", "bs=1M"], capture_output=True)
    need(lambda: sites.run("job", "show", job)["error"], 60, "the job to notice")
    (disk / "other").unlink()
    sites.run("link", "cap", "east", "west", "off")
    is_done, said = sites.attempt("job", "wait", job)
    return is_done, "the move went on" if is_done else said


main(unmounting(trial))
